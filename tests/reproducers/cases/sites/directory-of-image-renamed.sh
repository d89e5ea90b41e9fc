# The nodes have an overlay, whose lower layer has the input directory. After a drain the rank renames that with mv, and writes its result.
# Rule: the job ends with 0, and the first node has the result. A control run has no drain.
. "$CASES/disks.bash"
KIND=overlay-on-ext4
mkdir -p image/run/input; echo forcing >image/run/input/forcing.nc; chown -R $OWNER:$OWNER image
make_site 2
start_job -n 1 --spares 1
rank 0 true
control || must_drain $N0
rank 0 'mv input input.used; echo done >result'
end_job
((JOB_STATUS == 0)) || { recover; fail "status $JOB_STATUS, recover $RECOVER_STATUS, the first node has [$(on $N0 'ls run')]: $(last_said)"; }
on $N0 'test -e run/input.used/forcing.nc -a -e run/result' || fail "status 0 without the output"
ok
