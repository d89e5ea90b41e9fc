# NO DRAIN: with few pids, one of 32 ranks on a node has more threads than its range has pids, and then starts a child.
# Rule: the child's pid is another rank's to give, so the job stops with 125 and says why. The threads alone stop nothing.
echo 17000 >pid_max
cc -shared -fPIC -DSMALL_PID_MAX="\"$PWD/pid_max\"" -o small.so "$CASES/pid-ranges-overlap.c" &&
  cc -pthread -o dynamic "$CASES/$NAME.c" && cc -pthread -static -o static "$CASES/$NAME.c" || fail "the case's program does not build"
mkdir etc
echo "$PWD/small.so" >etc/ld.so.preload
mount -t overlay -o "lowerdir=$PWD/etc:/etc" overlay /etc || skip "cannot mount an overlay"
run_on_rank_0() { launch 1 -n 32 sh -c '[ "${PMI_RANK:-$OMPI_COMM_WORLD_RANK}" != 0 ] || exec "$@"' - "$@"; }
run_on_rank_0 ./dynamic 600 none
((JOB_STATUS == 0)) || fail "with no child the job ended with $JOB_STATUS: $(complaint)"
control && ok
for way in "dynamic 600 "{fork,vfork,spawn,system} "static 600 fork"; do
  run_on_rank_0 ./$way
  ((JOB_STATUS == 125)) && grep -q 'has run out of pids.*pid_max' "$ERR" || fail "$way: the job ended with $JOB_STATUS"
done
ok
