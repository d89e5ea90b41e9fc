# Rank 0 moves in beside rank 1, which has never moved and makes small files. The user makes a stop file there.
# Rule (limits.md): at the real path it may be rank 1's, and does not reach rank 0, nor do rank 1's files. At the path that `ferry status` names it does.
# In a control run the user makes it on rank 0's first node.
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
place=$DISK
control || { on $N1 'touch run/UNSEEN'; place=$(ferry status | grep -o "$DISK/.ferry-store-[0-9a-f]*/tree"); }
on $present "touch '$place/run/STOP'"
try_rank 0 'for _ in $(seq 200); do [ -e STOP ] && exit; sleep 0.1; done; false' || fail "the stop file does not reach rank 0"
rank 0 'ls'
end_job
must_be_right STOP
