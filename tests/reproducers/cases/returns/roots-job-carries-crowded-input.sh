# A user has staged the same set of 1,200 files on each node, where it fills over half of the disk. Root's staging script has left a mark in it. A job of root's never touches the set.
# Rule (local-files.md): MUST MOVE. In other users' directories only what root owns travels. In a control run the set has 900 files.
AS_USER=0
. "$CASES/site.bash"
make_site 2
control && count=900 || count=1200
for node in $N0 $N1; do on $node "mkdir data run; head -c 36000000 /dev/urandom | split -a4 -b $((36000000 / count)) - data/; chown -R 1000:1000 data; touch data/STAGED; chmod 1777 ."; done
start_job -n 1 --spares 1
rank 0 'echo "day 9" >log'
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain exited with $?: $(drain_complaint)"
rank 0 'cat log'
end_job
must_not_harm "day 9"
