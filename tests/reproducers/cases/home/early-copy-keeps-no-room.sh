# MUST MOVE: on a disk of 20 MiB, a moved rank removes a file whose early copy is on its way, and at once needs its room.
# Rule (early-copies.md): the write succeeds, as it does without ferry.
DISK_SIZE=20M
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
. "$CASES/steps.bash"
rank 'echo 1 >restart'
move_on
touch holds/early.staged
rank 'head -c 4M /dev/zero >old'
control || await 60 test -e holds/early.staged.held || fail "set-up: no early copy was sent"
rank 'rm old; head -c 19M /dev/zero >new; wc -c <new; rm new'
rm -f holds/early.staged*
must_come_home
