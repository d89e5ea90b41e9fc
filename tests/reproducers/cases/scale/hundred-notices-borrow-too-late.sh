# When 100 nodes of a job that borrows get a notice of 30 s at once, they miss it, although all machines come at once.
# MUST MOVE: every node is empty within its notice. The ranks have 2 MB each, and mostly sleep.
# Promise: "all nodes at once".
# Cause: the watch starts one `ferry replace` for each machine, all at once (src/cli/watch/borrowing.cpp:73). Each makes three
#   roll calls of the whole job, and fetches its spec twice, all through the lowest nodes. A join that times out after 15 s, or
#   that meets a change of root, releases its healthy machine and borrows another (line 65), so the load feeds itself.
# It needs about 8 free cores. CONTROL=1 gives the job the same 100 machines as spares.
# SECONDS: 300
# CPUS: 10
. "$CASES/fleet.bash"
python_case
