# MUST MOVE: the nodes have only the system calls of RHEL 9's Linux 5.14.
build calls-up-to.c; mv program calls-up-to; build ../control/idle.c
LAUNCH_UNDER=(./calls-up-to 447)
start -n 2 ./program; drain 1; finish
must_move "rank "{0,1}" "{begins,ends}
