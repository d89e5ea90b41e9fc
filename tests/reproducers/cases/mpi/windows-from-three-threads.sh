# NO DRAIN: under Open MPI 5, three threads of each rank make and free windows on communicators of their own. This is a race.
# Rule: the job ends, as under mpiexec. A rank that finishes no round for 20 s dies of SIGALRM.
. "$CASES/other_mpis.bash"
build_with openmpi5
if control; then
  under_its_mpiexec --allow-run-as-root --oversubscribe --bind-to none --mca osc ^ucx --mca mpi_yield_when_idle 1 -n 4 ./program
else
  launch 1 -n 4 ./program
fi
must_be_right done
