# NO DRAIN: a buffered send finds its buffer full, while the receiver waits for a later message.
# Rule: it returns an error within 10 s, as under MPICH's own mpiexec.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then under_its_mpiexec -n 2 ./program; else launch 1 -n 2 ./program; fi
must_be_right "the full buffer was reported"
