# Each rank keeps a restart file of 40% of its node's disk, and replaces it by a rename. A roll moves rank 1 to rank 0's first node, which keeps rank 0's old file.
# Rule: the rank can still write its restart file, as on any node without moves. The roll may succeed or stop. A control run has no roll.
. "$CASES/disks.bash"
make_site 3
for node in $N0 $N1; do on $node 'mkdir run'; done
start_job -n 2 --spares 1
checkpoint='head -c 21M /dev/urandom >restart.new; mv restart.new restart'
for r in 0 1 0 1; do rank $r "$checkpoint"; done
control || ferry roll --no-reboot --grace 0 --exec true >>"$DRAINS" 2>&1
roll_status=$?
for r in 0 1; do try_rank $r "$checkpoint" || fail "the roll exits $roll_status, and rank $r then gets: $(grep -v ^ferry "$ERR" | tail -1)"; done
((roll_status == 0)) || grep -q 'replace its largest output.*--accept mounts' "$DRAINS" || fail "the roll said: $(drain_complaint)"
must_end_well
ok
