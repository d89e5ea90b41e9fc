# MUST MOVE: the whole disk is `--same-everywhere`, but for a `--local-dir` in it.
# Rule: the nearest declaration counts. The rank can write only in that directory, whose files come home.
AS_USER=1
. "$CASES/steps.bash"
script 'mkdir run'
RUN_OPTIONS+=(--same-everywhere "$PWD/disk" --local-dir "$PWD/disk/run")
PLAIN_VIEW='mount --bind run run; mount -o remount,bind,ro .'
for day in 1 2 3; do
  rank "echo $day >>run/log; cat run/log; ! touch stray"
  move_on
done
must_come_home
