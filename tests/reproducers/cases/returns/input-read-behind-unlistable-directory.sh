# Root has staged input in the user's directory, behind one that may be entered but not listed. No variable or argument names it. The rank reads it before and after a drain.
# Rule (store-sites.md): it travels. In a control run there is no drain.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; chmod 1777 .; mkdir -m 711 jobs"; done
inside $N0 sh -ec "cd '$DISK'; install -d -o $OWNER jobs/17; echo mesh >jobs/17/mesh; echo tides >jobs/17/tides"
WORK=$TOP start_job -n 1 --spares 1
rank 0 "cat '$DISK/jobs/17/mesh'"
control || must_drain $N0
rank 0 "cat '$DISK/jobs/17/tides' 2>&1 || true"
end_job
must_be_right mesh tides
