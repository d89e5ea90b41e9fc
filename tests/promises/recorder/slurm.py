"""Real Slurm: munged and slurmctld on the head, and slurmd as each node's service."""

import os
import shlex
import subprocess
import time

from .lab import FERRY, ROOT

DIRECTORY = ROOT / "slurm"
SLURMD_PORT = 6818
JOB_ID = 1  # the first allocation


class Slurm:
    def __init__(self, lab, plan):
        self.head, self.plan = lab.hosts["head"], plan
        DIRECTORY.mkdir()
        lab.environment["SLURM_CONF"] = str(self._configure())
        (DIRECTORY / "munge.key").write_bytes(os.urandom(128))
        (DIRECTORY / "munge.key").chmod(0o600)
        files = [f"--{kind}-file={DIRECTORY}/munge.{kind}" for kind in ("key", "pid", "seed")]
        self._start("munged", "--foreground", "--force", f"--socket={DIRECTORY}/munge", *files)
        self._await(lambda: (DIRECTORY / "munge").exists(), "munged")
        self._start("slurmctld", "-D")

    def _configure(self):
        (DIRECTORY / "slurm.conf").write_text(f"""
            ClusterName=promises
            SlurmctldHost=head
            AuthInfo=socket={DIRECTORY}/munge
            StateSaveLocation={DIRECTORY}/state
            SlurmdSpoolDir=/run/slurmd
            SlurmdParameters=config_overrides
            SelectType=select/cons_tres
            SchedulerParameters=batch_sched_delay=0,sched_interval=2
            ProctrackType=proctrack/linuxproc
            TaskPlugin=task/none
            MailProg=/bin/true
            NodeName={",".join(self.plan["nodes"])} CPUs={self.plan["slots"]}
            PartitionName=all Nodes=ALL Default=YES
            """)
        return DIRECTORY / "slurm.conf"

    def _start(self, *words):
        with open(ROOT / f"logs/{words[0]}.stderr", "a") as log:
            self.head.spawn("sh", "-c", '"$@" &', "-", *words, uid=0, stdout=log, stderr=log).wait()

    @staticmethod
    def _await(condition, what):
        end = time.time() + 60
        while not condition():
            if time.time() > end:
                raise RuntimeError(f"{what} does not start")
            time.sleep(0.2)

    def command(self, *words):
        """As the administrator. Gives the output."""
        process = self.head.spawn(*words, uid=0, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        return process.communicate()[0]

    def set_state(self, name, state):
        return self.command("scontrol", "update", f"NodeName={name}", f"State={state}", "Reason=promises")

    def submission(self, words, output, errors):
        """The command that runs ferry with these words in an allocation of all nodes, and waits for it."""
        nodes = self.plan["nodes"]
        self._await(lambda: self.command("sinfo", "-hNo", "%T").split() == ["idle"] * len(nodes), "slurmd")
        is_split = self.plan["slurm"] == "ferry sbatch"  # its spares stay idle, for it to borrow
        size = ["--quiet", f"--nodes={self.plan['active'] if is_split else len(nodes)}", "--exclusive"]
        if self.plan["slurm"] == "salloc":
            return ["env", "SALLOC_NO_KILL=set", "salloc", *size, FERRY, *words]
        words = [words[0], "--assume-no-kill", *words[1:]]  # without accounting, ferry does not believe the script
        script = DIRECTORY / "job"
        script.write_text(f"#!/bin/sh\n#SBATCH --no-kill\nexec {shlex.join(map(str, [FERRY, *words]))}\n")
        for path in output, errors:
            path.chmod(0o666)
        streams = ["--open-mode=append", f"--output={output}", f"--error={errors}"]
        return [*[FERRY] * is_split, "sbatch", "--wait", *size, *streams, script]
