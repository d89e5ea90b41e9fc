# NO DRAIN: as flood-beside-slow-peer, but the rank waits in MPI_Waitall, under Open MPI 4 and MPICH.
. "$CASES/other_mpis.bash"
build
launch 1 -n 3 ./program
check_job "rank 0 needs under 128 MiB more"
control && ok
build_with mpich
launch 1 -n 3 ./program
must_be_right "rank 0 needs under 128 MiB more"
