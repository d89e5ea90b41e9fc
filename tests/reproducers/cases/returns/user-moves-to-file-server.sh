# The spare serves /scratch, a plain directory, to the first node. The user may not write its top, and works in a directory of its own there.
# Rule (local-files.md): MUST MOVE. That directory is on the spare's own disk, but all nodes see it, so it stays writable.
AS_USER=1
. "$CASES/machines.bash"
. "$CASES/served.bash"
make_machines 2
inside $N1 sh -ec "chmod ${MODE:-755} /scratch; install -d -o $OWNER /scratch/me"
serve $N1 $N0
WORK=/scratch/me start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}"
rank 0 'echo "day 9" >log'
must_drain $N0
try_rank 0 'echo "day 18" >>log' || fail "the rank cannot write: $(tail -1 "$ERR")"
end_job
[[ $(on $N0 'xargs </scratch/me/log') == "day 9 day 18" ]] || fail "the first node lacks the result"
must_move
