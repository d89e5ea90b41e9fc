# NO DRAIN: under Intel MPI with I_MPI_COMPATIBILITY=4, which allows one buffer for both, a short MPI_Reduce hangs for good after 64 steps.
# Rule: the job gives the sums, as under Intel's mpiexec and under release 0.3.0.
# Cause: has_valid_buffers sends only the root to the library, before the call is counted (src/rank/mpi/collective_calls/reduction.cpp:49).
# So the others reach 128 calls first, and their hidden MPI_Allgather meets the root's barrier. FERRY_LIBRARY_COLLECTIVES=1 does not help.
# SECONDS: 300
. "$HERE/cases/mpi/other_mpis.bash"
build_with intel
export I_MPI_COMPATIBILITY=4
if control; then under_its_mpiexec -n 3 ./program; else launch 1 --timeout 40 -n 3 ./program; fi
((JOB_STATUS != 110)) || fail "no end within 40 s, and no message"
must_be_right "0 wrong"
