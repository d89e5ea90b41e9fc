# The user makes a stop file on the node to which the rank has moved, and the rank removes it. The next job begins on that node.
# Rule: it finds no stop file. In a control run the first job begins there too.
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir run; echo settings >run/namelist'; done
! control || HOSTS=$N1,$N0
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
control || must_drain $N0
on $N1 'touch run/STOP'
rank 0 'until [ -e STOP ]; do sleep 0.1; done; rm STOP'
sleep 2
end_job
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N1 -n 1 ls "$DISK/run")
[[ $seen == namelist ]] || fail "the next job finds: $seen"
ok
