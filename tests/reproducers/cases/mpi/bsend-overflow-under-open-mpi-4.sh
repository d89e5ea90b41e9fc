# NO DRAIN: as bsend-overflow-waits, under Open MPI 4.
build bsend-overflow-waits.c
launch 1 -n 2 ./program
must_be_right "the full buffer was reported"
