# A service of root's keeps a file of input at the top of each node's scratch disk, and renews it on all nodes by a rename. It also adds a second one.
# Rule (local-files.md): other users' entries stay, and a moved rank sees the destination's after a moment. In a control run there is no drain.
printf '6.5\n%s\n' "$(uname -r)" | sort -CV || skip "needs Linux 6.5"
AS_USER=1
. "$CASES/site.bash"
make_site 2
deliver() { for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; echo 'day $2' >draft; mv draft $1"; done; }
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; chmod 1777 ."; done
deliver forcing 0
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 'cat ../forcing'
control || must_drain $N0
deliver forcing 9
deliver tides 18
await 20 try_rank 0 'test -e ../tides && grep -q 9 ../forcing'
rank 0 'cat ../forcing ../tides 2>&1 | xargs'
end_job
must_be_right "day 0" "day 9 day 18"
