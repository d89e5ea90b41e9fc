# MUST MOVE: one step leaves results on its nodes' disks. A node is preempted during the next, which runs in Apptainer and does not bind them.
# Rule: no run starts without the files of earlier runs, and a node is given back only once they are elsewhere. In a control run the step binds them.
# Cause: the agent is in the container (cli/launch/container.cpp), and carries only what it sees. Nothing looks at the node from outside before it goes.
# SECONDS: 300
. "$HERE/cases/sites/any-apptainer.bash"
. "$CASES/site.inc"
