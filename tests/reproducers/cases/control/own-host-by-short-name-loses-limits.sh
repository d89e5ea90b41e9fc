# NO DRAIN: a script on head.cluster says `ulimit -s unlimited`, and its host file calls that node head. The other node is a spare.
# Rule: the ranks have the script's limit, as under mpirun, which knows its own host by any name. HOST=head.cluster passes.
. "$CASES/control.inc"
build
make_hosts 1
make_ssh_keys
ulimit -Ss 8192
start_sshd_on 0
/usr/sbin/sshd -De -f "$SCRATCH/server" 2>>"$SCRATCH/sshd.txt" &
await 10 listens 0.0.0.0:22 || fail "set-up: sshd did not start"
printf '127.0.0.1 localhost\n10.9.0.1 head.cluster head\n10.9.0.10 n0\n' >hosts
mount --bind hosts /etc/hosts
printf '%s slots=2\n' "${HOST:-head}" n0 >nodes
launcher=("$FERRY" run --ssh "$SSH" --spares 1)
! control || launcher=(mpirun.openmpi --allow-run-as-root --mca plm_rsh_agent "$SSH")
ulimit -s unlimited || skip "needs a stack without a hard limit"
unshare --uts sh -c 'hostname head.cluster; exec "$@"' - "${launcher[@]}" --bind-to none --hostfile nodes -n 2 ./program >"$OUT" 2>"$ERR"
JOB_STATUS=$?
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
must_be_right "rank "{0,1}" has 1"
