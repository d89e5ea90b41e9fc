# NO DRAIN: under Open MPI, each rank of one node opens the common input through its own link, all in one directory.
# Rule: MPI_File_open returns, as under mpirun.
build open-after-parting.c
echo ab >mesh
ln -s mesh mesh.0
ln -s mesh mesh.1
touch stop
launch 1 -n 2 --timeout 10 sh -c 'exec ./program mesh.$OMPI_COMM_WORLD_RANK'
must_be_right "rank 0 reads a" "rank 1 reads b"
