# MUST MOVE: a rank is drained and comes back to its first node. The script then removes the user's old files from the scratch directory, and the rank's work goes on.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
AS_USER=1
. "$CASES/steps.bash"
script 'echo stale >old; touch -d 2001-01-01 old'
rank 'echo result >out'
move_on
move_on
script 'find . -type f -mtime +30 -delete 2>/dev/null; true'
rank 'echo more >>out; cat out'
must_come_home
