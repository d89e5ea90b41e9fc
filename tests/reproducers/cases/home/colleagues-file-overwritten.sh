# MUST MOVE: an ordinary user's moved rank tries to write a colleague's file, which it may only read, and then renames it.
AS_USER=1
. "$CASES/steps.bash"
script 'mkdir run'
as_root 'cd run; echo grid >grid; chown 1234:1234 grid'
rank 'cd run'
move_on
rank '(echo mine >grid) 2>/dev/null; mv grid grid.used'
must_come_home
