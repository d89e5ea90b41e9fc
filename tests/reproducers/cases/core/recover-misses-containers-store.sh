# A job in Apptainer is killed after a drain. `ferry recover --host` is given on a host that lacks the job's record.
# Rule (ferry-recover): it brings the files home, or exits 1. In a control run the job has no container.
# Cause: the container's root of local files is the bound directory, so the store lies there. An agent outside searches only the tops of its own roots.
CASES=$HERE/cases/sites
. "$CASES/any-apptainer.bash"
. "$CASES/apptainer.bash"
make_site 2
install -d -o $OWNER disk/run
for node in $N0 $N1; do on $node 'mkdir run'; done
if control; then start_job -n 1 --spares 1; else start_in_container "$DISK/run"; fi
rank 0 'echo "day 1" >restart'
must_drain $N0
rank 0 'echo "day 2" >restart'
kill_job
FERRY_HOME=$SCRATCH/other-home
cd "$DISK/run"
recover --host "$HOSTS" --ssh "$SCRATCH/ssh" || ok
on $N0 'grep -q "day 2" run/restart' && ok
fail "recover exits 0 with \"$SAID\", but the first node has day 1"
