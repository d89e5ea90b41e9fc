# A job of ferry 0.2.0 and one of this release share a node, and each has been drained from it.
# Rule (upgrades.md, draining.md): the drain then exits 0, so that a roll can go on. In a control run both releases are this one.
. "$CASES/upgrade.bash"
make_site 3
for node in ${HOSTS//,/ }; do on $node 'mkdir run'; done
mkdir "$TOP/old"
ORDERS=$TOP/old start_job --job old -n 1 --spares 2
ORDERS=$TOP/old rank 0 true
upgrade
start_job --job new -n 1 --spares 2
rank 0 true
for job in old new; do must_drain --job $job $N0 --stay-on; done
ferry drain --job new $N0 >>"$DRAINS" 2>&1 || fail "both jobs have left the node, but: $(drain_complaint)"
ok
