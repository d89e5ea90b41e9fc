# NO DRAIN: as warning-signal-under-cgroup, but the user cancels the job. Slurm sends SIGTERM, and SIGKILL 30 s later.
SCANCEL_OPTION=
. "$CASES/warning-signal-under-cgroup.sh"
