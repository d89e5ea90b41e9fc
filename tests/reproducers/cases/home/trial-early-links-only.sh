# The rank only gives a second name to a file that has left with it. At the end both must be one file.
AS_USER=1
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'echo "day 9" >restart'
move_on
rank 'ln restart backup; echo 18 >mark'
script_sees mark 18
must_come_home
