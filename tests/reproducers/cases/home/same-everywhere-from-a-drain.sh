# MUST MOVE: only the first drain names the input. A later one names the whole disk, from which the rank's files have already travelled.
# Rule: the input is read-only from that first drain on, and the travelled files stay writable.
. "$CASES/input.bash"
stage_input
rank "echo 1 >log; touch $INPUT/lock && rm $INPUT/lock"
STAGED[1]=$(list_input 1)
move_on --same-everywhere "$PWD/disk/$INPUT"
control || mount --bind -o ro "disk/$INPUT" "disk/$INPUT"
for named in "" "$PWD/disk" ""; do
  control || try_each_change
  rank 'echo 2 >>log'
  move_on ${named:+--same-everywhere "$named"}
done
job_ends
must_keep_input 0 1 2
must_come_home
