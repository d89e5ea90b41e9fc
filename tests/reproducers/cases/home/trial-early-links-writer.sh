# The rank only gives its log a second name. The script then opens the log, and adds a line after the job. Both names must have that line.
AS_USER=1
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'echo "day 9" >log'
move_on
rank 'ln log backup; echo 18 >mark'
script_sees mark 18
script 'exec 7>>log'
job_ends
script 'echo done >&7; cat log backup'
must_come_home
