# Each node has a file of the user's in a directory of root's. After a drain the job chooses the best of some earlier models, and puts it there with cp -p.
# Rule (local-files.md): ferry names the file, and the job ends with 125. In a control run the job uses cp.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec "echo first >/var/model; chown $OWNER /var/model"; done
on $N0 'echo best >/scratch/candidate'
sleep 1
WORK=/scratch start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 :
must_drain $N0
rank 0 "cp $(control || echo -p) candidate /var/model"
end_job
[[ $(on $N0 'cat /var/model') == best ]] || { ((JOB_STATUS != 0)) && grep -q /var/model "$ERR"; } ||
  fail "the job ended with $JOB_STATUS, and the first node has no result; ferry names it $(grep -c /var/model "$ERR") times"
ok
