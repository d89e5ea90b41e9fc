# The rank gives a file that has left with it a second name, and rewrites it. The script must get the new version, and the names must be the node's own file at the end.
AS_USER=1
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'echo "day 9" >restart'
move_on
rank 'ln restart backup; echo "day 18" >restart'
script_sees restart 'day 18'
must_come_home
