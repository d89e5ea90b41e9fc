# A drain of two nodes that borrows waits a minute for a node that it has given back, and then says that it failed.
# MUST MOVE: both nodes are emptied and given back, so the command exits 0 within seconds of the second one.
# Cause: the first node is given back while the command waits for the second. At the end judge_by_reports
#   (src/cli/drain/verdict.cpp:33) asks was_given_back only if the place's last report is not "drained", which it is. So
#   drain_once_joined (src/cli/drain/absent_node.cpp:39) waits 60 s for each such node to join again, one after the other.
# CONTROL=1 lets both machines come at once.
# SECONDS: 300
# CPUS: 10
. "$CASES/fleet.bash"
python_case
