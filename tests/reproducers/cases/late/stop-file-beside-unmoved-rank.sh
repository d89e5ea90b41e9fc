# Rank 0 moves in beside rank 1, which has never moved and makes small files. The user makes a stop file there.
# Rule: it reaches rank 0, and rank 1's files do not. In a control run the user makes it on rank 0's first node.
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir run'; done
on $N1 'echo old >run/old'
HOSTS=$N0:1,$N1:2
start_job -n 2 --rejoin manual
rank 0 true
present=$N0
control || { must_drain $N0; present=$N1; }
rank 1 'echo 1 >result; touch marker; echo 2 >draft; mv draft renamed; mv old older; sed -i s/1/3/ result; ln result linked'
rank 1 "${MAKER:-true}"
on $present 'touch run/STOP'
try_rank 0 'for _ in $(seq 200); do [ -e STOP ] && exit; sleep 0.1; done; false' || fail "the stop file does not reach rank 0"
rank 0 'ls'
end_job
must_be_right STOP
