# NO DRAIN: a faulty program's message arrives after its receiver has freed that communicator and made another.
# Rule: it turns up in the new one, as under mpirun. That is a limit: a message names its communicator by a number that MPI uses again.
build
launch 1 -n 3 ./program none
check_job "no message"
launch 1 -n 3 ./program
must_be_right "a stray message"
