# NO DRAIN: with a pid_max of 32,768, two of 129 ranks on one node each start 200 children, and get the same pids.
# Rule: the job does what it does under mpirun.
echo 32768 >pid_max
cc -shared -fPIC -DSMALL_PID_MAX="\"$PWD/pid_max\"" -o small.so "$CASES/pid-ranges-overlap.c" || fail "the case's library does not build"
cat >wrapper.sh <<'END'
case ${PMI_RANK:-$OMPI_COMM_WORLD_RANK} in 0 | 128) for child in $(seq 200); do true & echo $!; wait; done ;; esac
END
# A keeper inherits no LD_PRELOAD.
mkdir etc
echo "$PWD/small.so" >etc/ld.so.preload
mount -t overlay -o "lowerdir=$PWD/etc:/etc" overlay /etc || skip "cannot mount an overlay"
launch 1 -n 129 sh wrapper.sh
((JOB_STATUS == 0 && $(wc -l <"$OUT") == 400)) || fail "set-up: the job ended with $JOB_STATUS: $(complaint)"
twice=$(sort "$OUT" | uniq -d | wc -l)
((twice == 0)) || fail "$twice pids were given to children of both ranks"
ok
