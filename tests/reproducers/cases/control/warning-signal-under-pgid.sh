# NO DRAIN: as warning-signal-under-cgroup, at a site with proctrack/pgid.
PROCTRACK=pgid
. "$CASES/warning-signal-under-cgroup.sh"
