# NO DRAIN: with few pids, static programs of 8 ranks on one node start children, and two use up their ranges.
# Rule: the job does what it does under mpirun.
echo 17000 >pid_max
cc -shared -fPIC -DSMALL_PID_MAX="\"$PWD/pid_max\"" -o small.so "$CASES/pid-ranges-overlap.c" &&
  cc -static -o program "$CASES/$NAME.c" || fail "the case's program does not build"
mkdir etc
echo "$PWD/small.so" >etc/ld.so.preload
mount -t overlay -o "lowerdir=$PWD/etc:/etc" overlay /etc || skip "cannot mount an overlay"
launch 1 -n 8 sh -c 'case ${PMI_RANK:-$OMPI_COMM_WORLD_RANK} in 0 | 2) exec ./program 2200 ;; esac; exec ./program 20'
((JOB_STATUS == 0 && $(wc -l <"$OUT") == 4520)) || fail "set-up: the job ended with $JOB_STATUS: $(complaint)"
twice=$(sort "$OUT" | uniq -d | wc -l)
((twice == 0)) || fail "$twice pids were given to children of two ranks"
ok
