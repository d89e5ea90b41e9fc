# MUST MOVE: an ordinary user's rank logs through a named pipe of its script's, and through one in its scratch directory. A dry run and two moves follow.
# Rule: the drains succeed, the job ends with 0, and the output and the first node's files are those of a run without ferry.
AS_USER=1
. "$CASES/steps.bash"
script 'mkfifo pipe'
rank 'own=$(mktemp -u ${FERRY_SCRATCH:-/tmp}/XXXXXX); mkfifo $own; cat $own >log & cat pipe >$own & exec 7>pipe; echo first >&7'
rank 'until [ -s log ]; do sleep 0.05; done'
drain 1 --dry-run
move_on
rank 'echo second >pipe'
move_on
rank 'echo third >&7; exec 7>&-; wait; rm $own; cat log'
must_come_home
