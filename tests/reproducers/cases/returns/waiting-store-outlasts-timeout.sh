# A killed job has left a store on a machine, and its drained first node is off. A later job has that machine as a spare, and drains it with --timeout 1.
# Rule: a dead job does not hold the command for long beyond its timeout. In a control run that first node is up.
. "$CASES/store.bash"
make_site 3
ip link set lan address 02:00:00:00:00:01 # or else a cut can change it, which empties the table of neighbours
HOSTS=$N0,$N1 leave_store
sleep 2
kill_job
# As behind a router, no failure of ARP ends a call early.
ip neighbour replace $N0 dev lan nud permanent lladdr "$(inside $N0 ip -br link show eth0 | awk '{print $3}')"
control || cut_off $N0
on $N2 'mkdir run'
HOSTS=$N2,$N1 start_job -n 1 --spares 1 --rejoin manual --job later
rank 0 true
began=$SECONDS
must_drain --job later $N1 --timeout 1 --stay-on
((SECONDS - began < 8)) || fail "the drain took $((SECONDS - began)) s"
ok
