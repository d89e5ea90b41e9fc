# The script has a log open, which the rank then links to a second name, and extends. The script later writes through its descriptor, and both names must show that.
AS_USER=1
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'echo "day 9" >log'
script 'exec 7<log'
move_on
rank 'ln log backup; echo "day 18" >>log; echo 18 >mark'
script_sees mark 18
rank 'echo "day 27" >>log'
job_ends
script 'cat <&7; test log -ef backup'
must_come_home
