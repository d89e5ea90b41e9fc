# NO DRAIN: with few pids, static programs of 8 ranks on one node start children, and two use up their ranges. PATIENT=1 gives the keeper time.
# Rule: as under mpirun, no two ranks' children have one pid; or else, without PATIENT, the job stops with 125 and says why.
echo 17000 >pid_max
cc -shared -fPIC -DSMALL_PID_MAX="\"$PWD/pid_max\"" -o small.so "$CASES/pid-ranges-overlap.c" &&
  cc -static -o program "$CASES/pids-of-static-program.c" || fail "the case's program does not build"
mkdir etc
echo "$PWD/small.so" >etc/ld.so.preload
mount -t overlay -o "lowerdir=$PWD/etc:/etc" overlay /etc || skip "cannot mount an overlay"
launch 1 -n 8 sh -c 'rank=${PMI_RANK:-$OMPI_COMM_WORLD_RANK}; case $rank in 0 | 2) exec ./program 2200 $rank ;; esac; exec ./program 20 $rank'
[[ -z ${PATIENT:-} && $JOB_STATUS == 125 ]] && grep -q 'has run out of pids.*pid_max' "$ERR" && ok
((JOB_STATUS == 0 && $(wc -l <"$OUT") == 4520)) || fail "the job ended with $JOB_STATUS: $(complaint)"
twice=$(sort -u "$OUT" | cut -d' ' -f1 | sort | uniq -d | wc -l)
((twice == 0)) || fail "$twice pids were given to children of two ranks"
ok
