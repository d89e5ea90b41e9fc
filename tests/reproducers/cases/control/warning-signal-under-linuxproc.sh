# NO DRAIN: as warning-signal-under-cgroup, at a site with proctrack/linuxproc.
PROCTRACK=linuxproc
. "$CASES/warning-signal-under-cgroup.sh"
