# NO DRAIN: the disk of a PBS job's log is full for 3 s. The results go to another disk, and the script collects them after the run.
# Rule: the script gets them, as under mpirun. Once the script has ended, PBS would give the nodes to another job.
. "$CASES/control.inc"
mkdir logs
mount -t tmpfs -o size=1m logs logs
cat >model <<'END'
#!/bin/bash
touch ready
until [[ -e stop ]]; do printf 'step %01000d\n' 0; sleep 0.1; done
echo 42 >result
END
chmod +x model
hostname >nodes
launcher=("$FERRY" run --local 1)
! control || launcher=(mpirun.openmpi --allow-run-as-root)
{ PBS_JOBID=1.server PBS_NODEFILE=$PWD/nodes "${launcher[@]}" --bind-to none -n 1 ./model; echo $? >status; cp result collected; } >logs/log 2>"$ERR" &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
cat /dev/zero >logs/other 2>/dev/null
sleep 3
rm logs/other
sleep 1
finish
[[ -e collected ]] || fail "the script went on in mid-run, after status $(<status): $(complaint)"
ok
