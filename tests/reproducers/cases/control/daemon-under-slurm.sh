# NO DRAIN: in a batch script, each of two ranks leaves a command that works only after the launcher has returned.
# Rule: as under mpirun, the status is 0, the command on the script's node finishes, and Slurm's end of the step kills the other. No step outlasts them.
. "$CASES/control.inc"
start_slurm 2
cat >wrapper <<'END'
#!/bin/sh
(until [ -e go ]; do sleep 0.1; done; touch "copy.$(hostname)") >/dev/null 2>&1 &
END
chmod +x wrapper
launcher="ferry run"
! control || launcher="mpirun.openmpi --allow-run-as-root"
printf '#!/bin/sh\n%s --bind-to none -n 2 --map-by node ./wrapper\necho $? >status\nuntil [ -e stop ]; do sleep 0.1; done\n' "$launcher" >script
sbatch --quiet --nodes=2 --output="$ERR" script
await 60 test -s status || fail "the launcher does not return: $(complaint)"
(($(<status) == 0)) || fail "the job ended with $(<status): $(complaint)"
touch go
await 20 test -e copy.n0 || fail "exit 0, but the command on the script's node was killed"
has_no_step() { ! squeue -hs -o %i | grep -q '\.[0-9]'; }
await 20 has_no_step || fail "the step outlasts the command"
[[ $PROCTRACK != cgroup || ! -e copy.n1 ]] || fail "the command on the other node has outlasted its step"
touch stop
ok
