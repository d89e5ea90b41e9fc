# Each node has equal input on a second disk, which the first drain leaves behind with --same-everywhere. The first spare's disk is read-only. The rank moves on to a sound node, and reads its input.
# Rule: MUST NOT HARM. In a control run the first spare's disk is writable.
. "$CASES/site.bash"
make_site 3
mkdir data
for node in $N0 $N1 $N2; do
  inside $node mount -t tmpfs -o mode=755,uid=$OWNER data "$TOP/data"
  on $node "mkdir '$TOP/data/input'; echo mesh >'$TOP/data/input/mesh'"
done
control || inside $N1 mount -o remount,ro "$TOP/data"
on $N0 'mkdir run'
start_job -n 1 --spares 2 --rejoin manual
rank 0 true
must_drain $N0 --to $N1 --same-everywhere "$TOP/data/input"
must_drain $N1 --to $N2
rank 0 "cat '$TOP/data/input/mesh' || echo 'no input'"
end_job
must_not_harm mesh
