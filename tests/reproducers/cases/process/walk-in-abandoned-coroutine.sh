# NO DRAIN: a coroutine is freed while it is inside nftw, and an earlier walk then ends.
# Rule: the job does what it does under mpirun.
build
launch 1 -n 2 ./program
must_be_right "rank "{0,1}" is done"
