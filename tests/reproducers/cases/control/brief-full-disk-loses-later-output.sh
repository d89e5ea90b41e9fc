# NO DRAIN: the disk of a batch job's log is full for 3 s. Long after that, the program prints its result.
# Rule: the result is in the log, and the status is 0, as under mpirun, which a control run uses.
. "$CASES/control.inc"
mkdir logs
mount -t tmpfs -o size=1m logs logs
start_slurm 2
cat >model <<'END'
#!/bin/bash
touch ready
until [[ -e stop ]]; do printf 'step %01000d\n' 0; sleep 0.1; done
echo "the result is 42"
END
chmod +x model
launcher="ferry run --assume-no-kill --spares 1"
! control || launcher="mpirun.openmpi --allow-run-as-root"
printf '#!/bin/bash\n%s --bind-to none -n 1 ./model\necho $? >status\n' "$launcher" >script
sbatch --quiet --no-kill --nodes=2 --output=logs/log script
await 30 test -e ready || fail "set-up: the job did not get ready"
cat /dev/zero >logs/other 2>/dev/null
sleep 3
rm logs/other
sleep 3
touch stop
is_gone() { [[ -z $(squeue -h) ]]; }
await 60 is_gone || fail "the batch job does not end: $(grep -ac 'result is' logs/log) results"
grep -av '^step' logs/log | cut -c1-200 >"$ERR"
timeout 20 "$FERRY" attach >"$OUT" 2>>"$ERR"
grep -aq 'the result is 42' logs/log "$OUT" || fail "the result is neither in the log nor kept for ferry attach; the status is $(<status)"
[[ $(<status) == 0 ]] || fail "the status is $(<status)"
ok
