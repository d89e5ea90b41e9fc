# NO DRAIN: as sigterm-under-cgroup, at a site with proctrack/linuxproc.
PROCTRACK=linuxproc
. "$CASES/sigterm-under-cgroup.sh"
