# MUST MOVE: an ordinary user's moved rank gives an attribute to a colleague's file, which all may write.
need setfattr
AS_USER=1
. "$CASES/steps.bash"
script 'mkdir run'
as_root 'cd run; echo table >table; chown 1234:1234 table; chmod 666 table'
rank 'cd run'
move_on
rank 'setfattr -n user.checked -v yes table'
must_come_home
