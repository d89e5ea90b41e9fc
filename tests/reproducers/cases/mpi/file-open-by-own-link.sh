# NO DRAIN: under Open MPI, each rank of one node opens the common input through a link in its own directory.
# Rule: MPI_File_open returns, as under mpirun. MPI only wants the names to lead to one file.
build
echo ab >mesh
for rank in 0 1; do mkdir rank$rank; ln -s ../mesh rank$rank/mesh; done
control || LIMIT=(--timeout 15)
launch 1 -n 2 "${LIMIT[@]}" ./program mesh
must_be_right "rank 0 reads a" "rank 1 reads b"
