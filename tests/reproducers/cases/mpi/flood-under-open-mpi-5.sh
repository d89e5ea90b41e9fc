# NO DRAIN: as flood-beside-slow-peer, under Open MPI 5.
. "$CASES/other_mpis.bash"
NAME=flood-beside-slow-peer build_with openmpi5
if control; then
  under_its_mpiexec --allow-run-as-root --oversubscribe --bind-to none -n 3 ./program
else
  launch 1 -n 3 ./program
fi
must_be_right "rank 0 needs under 128 MiB more"
