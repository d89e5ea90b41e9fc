# MUST MOVE: a rank's shell works in a directory that has been removed, moves twice, and then leaves it by "..".
# Rule: the drains succeed, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
rank 'mkdir -p run/unpack; echo input >run/in; cd run/unpack; rmdir ../unpack; touch -d 2001-01-01 ..'
move_on
rank 'cat ../in; stat -c %y ..; ls -A; ! touch new'
move_on
rank 'echo result >../out; cd -P ..; ls -A'
must_come_home
