# MUST MOVE: the job has no files yet, and its only disk is read-only on the spare. It first writes there after the drain, by a bind mount's path too.
# Rule (local-files.md): the write succeeds, and goes home. In a control run the spare's disk is writable.
. "$CASES/site.bash"
make_site 2
mkdir bound
for node in $N0 $N1; do inside $node mount --bind "$DISK" "$TOP/bound"; done
control || inside $N1 mount -o remount,ro "$DISK"
WORK=$TOP start_job -n 1 --spares 1
rank 0 true
must_drain $N0
rank 0 "(echo 1 >>'$DISK/sum'; echo 2 >>'$TOP/bound/sum'; xargs <'$DISK/sum') 2>&1 || true"
end_job
[[ $(on $N0 'xargs <sum') == "1 2" ]] || fail "the job ended with $JOB_STATUS, and its result is not at home: $(<"$OUT")"
must_be_right "1 2"
