# NO DRAIN: a program of sessions has 3,000 persistent buffered sends, under MPICH.
# Rule: the job does what it does under MPICH's own mpiexec.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then under_its_mpiexec -n 2 ./program; else launch 1 -n 2 ./program; fi
must_be_right "rank 0 got 1" "rank 1 got 0"
