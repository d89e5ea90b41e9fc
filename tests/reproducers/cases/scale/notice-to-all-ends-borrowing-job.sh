# A job that borrows ends with 143 when all its nodes get a notice, once it has used each of its vacant places.
# MUST MOVE: machines are on offer, so each notice replaces the nodes, and the job ends with 0 and the right digest.
# Promise: a drain borrows "for any cause and for all nodes at once".
# Cause: DrainOnSigterm::check (src/agent/health/drain_on_sigterm.cpp:52) stops the job if all agents are quitting, and does
#   not ask whether the job borrows. Such a job survives only because wants_to_go_on (line 16) takes a place that has never
#   had an agent for a node that may come. The last such place is used when a borrowed machine has to leave before the
#   node that it has relieved is given back, and in large storms.
# CONTROL=1 waits 8 s before the second notice, so that the last place stays unused.
# SECONDS: 300
# CPUS: 10
. "$CASES/fleet.bash"
python_case
