# MUST MOVE: under Intel MPI, two ranks close all descriptors after MPI_Finalize, and open files under those numbers.
. "$CASES/other_mpis.bash"
build_with intel
(until [[ -d opened0 && -d opened1 ]]; do sleep 0.05; done; touch ready) &
start -n 2 ./program
drain 1
finish
must_move "8 files"{,}
