# On the first node /var/lib/site/scratch is a symbolic link of root's to the scratch directory. The spare has a plain directory there. The rank keeps a log under that name.
# Rule (local-files.md): it still has its log, or the drain is refused because the nodes differ in a link. In a control run both nodes have the link.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
link=/var/lib/site/scratch
for node in $N0 $N1; do inside $node mkdir -p /var/lib/site; done
for node in $N0 $(control && echo $N1); do inside $node ln -s /scratch $link; done
control || inside $N1 mkdir -m 1777 $link
WORK=/scratch start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 "echo 'day 9' >>$link/log"
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
((DRAIN_STATUS == 0)) || grep -q "$link leads to" "$DRAINS" || fail "the drain was $(drain_complaint)"
rank 0 "(echo 'day 18' >>$link/log; xargs <$link/log) 2>&1 || true"
end_job
must_not_harm "day 9 day 18"
