# NO DRAIN: under Open MPI, the ranks of one node open a file whose name has 235 characters.
# Rule: MPI_File_open returns, as under mpirun.
build file-open-by-own-link.c
name=$(printf 'x%.0s' {1..235})
echo ab >"$name"
mkdir rank0 rank1
control || LIMIT=(--timeout 15)
launch 1 -n 2 "${LIMIT[@]}" ./program "../$name"
must_be_right "rank 0 reads a" "rank 1 reads b"
