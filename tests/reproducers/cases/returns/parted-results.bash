# Two independent ranks leave N0 together, and each writes a result. Then they are parted, unless it is a control run.
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1 $N2; do on $node 'mkdir run'; done
HOSTS=$N0:2,$N1:2,$N2:2
start_job -n 2 --spares 2 --independent-ranks --no-spread
for each in 0 1; do rank $each true; done
must_drain $N0 --to $N1
for each in 0 1; do rank $each "umask 022; echo $each >result.$each"; done
control || ferry move 0 --to $N2 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
