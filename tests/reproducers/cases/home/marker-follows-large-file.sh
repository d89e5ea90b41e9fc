# MUST MOVE: as marker-follows-its-files, with one file that is so large that its second version must wait for its turn.
DISK_SIZE=600M
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank true
move_on
for step in 1 2; do
  rank "head -c 64M /dev/zero >draft; echo step $step >>draft; mv draft data; echo $step >done"
  script_sees done $step
  script 'tail -c 7 data'
done
must_come_home
