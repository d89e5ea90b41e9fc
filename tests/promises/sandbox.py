"""The first process of one job's namespaces. It takes its task as JSON on standard input."""

import json
import os
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from checker import Checker
from checker.forgeries import forge
from checker.messages import faults_of_reference
from checker.record import Record
from recorder.driver import RECORDS
from recorder.job import Job
from recorder.lab import ROOT, shell


def judge(directory, forged=None):
    """`forged` names the forgeries that need no further try; None means all."""
    record = Record(directory)
    errors = [event["text"] for event in record.of("driver-error")]
    if faults := faults_of_reference(record.reference_facts):
        return {"errors": faults + errors}
    checker = Checker(record)
    sound = checker.status is not None and not checker.broken
    return {
        "made": checker.made,
        "broken": checker.broken,
        "totals": checker.totals,
        "reasons": checker.reasons,
        "status": checker.status,
        "errors": errors,
        "forgeries": forge(record, forged) if sound and forged is not None else {},
    }


def main():
    task = json.load(sys.stdin)
    with tempfile.TemporaryDirectory() as stage:
        shell(f"mount -t tmpfs -o mode=755 stage {stage}")
        for name, source in task["binds"].items():
            shell(f"mkdir {stage}/{name}; mount --bind {source} {stage}/{name}")
        shell(f"mount --move {stage} {ROOT}; mount -t tmpfs shm /dev/shm")
    job = Job(task["plan"], task["cgroup_prefix"])
    try:
        job.run()
    except Exception:
        job.note("driver-error", text=traceback.format_exc())
    job.save()
    try:
        verdict = judge(RECORDS, task["forged"])
    except Exception:
        verdict = {"errors": [traceback.format_exc()]}
    if verdict.get("broken") or verdict["errors"] or task["keep"]:
        shutil.copytree(RECORDS, Path(task["directory"]), dirs_exist_ok=True, ignore=shutil.ignore_patterns("pipe.*", "fail.*"))
    print(json.dumps(verdict), flush=True)
    os._exit(0)


if __name__ == "__main__":
    main()
