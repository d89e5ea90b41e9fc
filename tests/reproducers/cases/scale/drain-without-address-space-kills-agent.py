import re
import subprocess
from pathlib import Path

from fleet import AS_USER, Agents, CONTROL, Job, ferry, is_alive, say, status, verdict

RANKS, AMPLE = 16, 8 << 30
agents = Agents(2, lambda _: ["prlimit", f"--as={AMPLE}"])
hosts = ",".join(f"{name}:{RANKS}" for name in agents.names)
job = Job(["--launcher", "none", "--key", agents.key, "--host", hosts, "--spares", 1, "--no-spread"], RANKS)


def limit(pid, size):
    subprocess.run([*AS_USER, "prlimit", "--pid", str(pid), f"--as={size}:"], check=True)


for mebibytes in 0, 1, 9, 37:
    for name in agents.names:
        pid = agents.processes[name].pid
        used = int(re.search(r"VmSize:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10
        source = status()["ranks"][0]["node"]
        limit(pid, used + (mebibytes << 20))
        if not CONTROL:
            say(mebibytes, name, ferry("drain", source, "--timeout", 3).stderr[-200:])
        if not is_alive(pid):
            verdict(f"with {mebibytes} MiB to spare, an agent has died: {Path('agents.log').read_text()[-100:]!r}")
        limit(pid, AMPLE)
        ferry("undrain", source)
verdict(job.finish() or "ok")
