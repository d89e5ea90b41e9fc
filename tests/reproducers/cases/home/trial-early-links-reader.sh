# The script opens the log after the early copies have come. It must see the last line through that descriptor.
AS_USER=1
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'echo "day 9" >log'
move_on
rank 'ln log backup; echo "day 18" >>log; echo 18 >mark'
script_sees mark 18
script 'exec 7<log'
rank 'echo "day 27" >>log'
job_ends
script 'cat <&7; test log -ef backup'
must_come_home
