# An ordinary user has an empty scratch directory, in one of root's, on both first nodes and not on the spare. No rank touches it, but one rank's move makes a store in the other's.
# Rule: both ranks can then be drained to the spare.
AS_USER=1
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1 $N2; do inside $node chown 0:0 "$DISK"; done
for node in $N0 $N1; do inside $node install -d -o $OWNER -m 700 "$DISK/user"; done
WORK=$TOP start_job -n 2 --spares 1 --rejoin manual
rank 1 true
must_drain $N0 --to $N1
must_drain $N1 --to $N2
rank 0 'echo running'
end_job
must_be_right running
