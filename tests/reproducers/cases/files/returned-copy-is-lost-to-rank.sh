# The script moves a checkpoint aside while it uploads it, and puts it back. The store has dropped the file meanwhile, so the rank cannot read it again.
# Rule (MUST MOVE): the rank reads its checkpoint, and the job ends with 0.
# Cause: give_up_files (early_removals.cpp) drops a file whose copy was only renamed on the same disk, and nothing brings it back.
# SECONDS: 300
. "$CASES/files.bash"
DISK_SIZE=256M make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
drain_first_node
rank 0 'head -c 20M /dev/urandom >draft; mv draft restart'
comes_true 40 'test $(stat -c %s restart) -gt 100' || fail "set-up: no early copy"
at_home 'mv restart restart.uploading'
for day in {1..5}; do rank 0 "echo $day >>log; sleep 1"; done
at_home 'mv restart.uploading restart'
try_rank 0 'cksum restart' || lost="the rank finds no restart file; "
end_job
[[ ${lost:-}$JOB_STATUS == 0 ]] || fail "${lost:-}status $JOB_STATUS, and the first node has $(at_home ls | xargs): $(said)"
ok
