# The --agent-prefix is a Python wrapper that hides no file, but closes inherited descriptors, as sudo does. The job has a --release-command.
# Rule: the drained node is given up. In a control run the wrapper leaves them open.
# Cause: find_hidden_files() in agent/home/hidden_files.cpp fails without the helper, even in the node's own mount namespace.
CASES=$HERE/cases/sites AS_USER=1
. "$CASES/disks.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir run'; done
echo "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:], close_fds=$(control && echo False || echo True)))" >wrapper.py
start_job -n 1 --spares 1 --agent-prefix "/usr/bin/python3 $TOP/wrapper.py" --borrow-command false --release-command "touch $ORDERS/released"
rank 0 'echo "day 1" >restart'
must_drain $N0
await 25 test -e "$ORDERS/released" || fail "the node is kept: $(last_said)"
must_end_well
ok
