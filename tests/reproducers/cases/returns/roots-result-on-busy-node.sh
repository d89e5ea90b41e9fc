# A rank of root's moves to a node on which another rank of its job began. Each then writes a result on that node's system disk.
# Rule (local-files.md): ferry names the moved rank's file and only that, and the job ends with 125. In a control run the moved rank writes none, and the job ends with 0.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
HOSTS=$N0:2,$N1:2
WORK=/var/tmp start_job -n 2 --map-by node "${SHARED[@]}"
rank 0 'echo "day 9" >field'
must_drain $N0 --to $N1
rank 1 'echo "day 18" >/var/own-result'
control || rank 0 'echo "day 18" >/var/moved-result'
end_job
control && must_be_right
((JOB_STATUS == 125)) && [[ $(grep '^ferry:   ' "$ERR") == "ferry:   /var/moved-result" ]] ||
  fail "the job ended with $JOB_STATUS, and ferry names [$(grep '^ferry:   ' "$ERR")]"
ok
