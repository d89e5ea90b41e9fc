# MUST MOVE: a service of root's keeps a file of input at the top of each node's scratch disk, and renews it on all nodes by a rename. The rank has the first version open, waits for each new one, and then moves on.
# Rule (local-files.md): it gets each, and never an empty or missing file. In a control run there is no drain.
printf '6.5\n%s\n' "$(uname -r)" | sort -CV || skip "needs Linux 6.5"
AS_USER=1
. "$CASES/site.bash"
make_site 3
deliver() { for node in $N0 $N1 $N2; do inside $node sh -ec "cd '$DISK'; echo 'day $1' >draft; mv draft forcing"; done; }
for node in $N0 $N1 $N2; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; chmod 1777 ."; done
deliver 0
on $N0 'mkdir run'
start_job -n 1 --spares 2 --rejoin manual
rank 0 'cat ../forcing'
control || must_drain $N0 --to $N1
rank 0 'exec 3<../forcing; (until [ -e done ]; do sleep 0.1; done; cat <&3 >first; mv first kept) &'
for day in 9 18; do
  deliver $day
  try_rank 0 "while seen=\$(cat ../forcing) && [ \"\$seen\" = 'day $((day - 9))' ]; do :; done; echo \$seen" || fail "the rank still reads the version before day $day"
done
control || must_drain $N1 --to $N2
rank 0 'cat ../forcing; touch done; until [ -e kept ]; do sleep 0.1; done; cat kept'
end_job
must_be_right "day 0" "day 9" "day 18" "day 18" "day 0"
