# A job of root's works in /data/run beside /data/input, which both nodes have. The first node goes for good. The spare must get the job's input, and no file of the quiet service's.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node mkdir -p /data/run /data/input /data/service; done
on $N0 'echo mine >/data/input/mesh; echo first >/data/service/state'
WORK=/data/run start_job -n 1 --spares 1 --rejoin manual "${SHARED[@]}"
rank 0 'echo "day 9" >field'
must_drain $N0
switch_off $N0
rank 0 'cat ../input/mesh'
end_job
recover --gone $N0
fail "status $JOB_STATUS and $RECOVER_STATUS; the spare has [$(on $N1 'cd /data; ls -d run/* input/* service/* .ferry-store-* 2>/dev/null || true' | xargs)]"
