# MUST MOVE: an ordinary user's moved rank writes where only the spare lets it: on a disk, in a directory, and in another user's file in a shared directory.
# Rule (local-files.md): each write fails, as it does on the first node, and leaves nothing on the spare. The rank's own files, its keys and /run stay writable.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
inside $N1 sh -ec 'mkdir -m 777 /var/disk /var/plain; mount -t tmpfs own /var/disk; install -m 666 /dev/null /var/tmp/colleagues'
for node in $N0 $N1; do inside $node install -d -o $OWNER -g $OWNER /scratch/me /scratch/me/.ssh; done
WORK=/scratch/me start_job -n 1 --spares 1 -x HOME=/scratch/me "${SHARED[@]}" ${MORE:-}
rank 0 'echo "day 9" >log'
control || must_drain $N0
rank 0 'cat log; echo "day 18" >log; echo host >>~/.ssh/known_hosts; echo 1 >/var/tmp/draft; echo 1 >$FERRY_SCRATCH/draft; rm $FERRY_SCRATCH/draft'
rank 0 'for file in /var/disk/result /var/plain/result; do (echo result >$file) 2>/dev/null || echo failed; done'
control || rank 0 '(echo result >>/var/tmp/colleagues) 2>/dev/null || echo failed'
end_job
[[ $(on $N0 'cat /scratch/me/log') == "day 18" ]] || fail "the first node lacks the result: $(complaint)"
control && must_be_right "day 9" failed failed
left=$(inside $N1 cat /var/disk/result /var/plain/result /var/tmp/colleagues 2>/dev/null | xargs)
[[ $left == "${LEFT:-}" ]] || fail "the job ended with $JOB_STATUS, and has left [$left] on the spare"
[[ -z ${LEFT:-} ]] || must_move "day 9"
must_move "day 9" failed failed failed
