# NO DRAIN: a user hunts a bug with valgrind under MPICH, whose libfabric is newer than the headers that ferry was built with.
# Rule: valgrind finds no access beyond a block that ferry's provider has made.
need valgrind
. "$CASES/other_mpis.bash"
NAME=serial-tool-joins-the-job build_with mpich
checked=(-n 2 valgrind -q --log-file="$SCRATCH/valgrind-%q{PMI_RANK}.log" ./program)
if control; then under_its_mpiexec "${checked[@]}"; else launch 2 "${checked[@]}"; fi
check_job 5050 5050
reads=$(grep -A1 -h 'Invalid read' "$SCRATCH/valgrind-0.log" | grep -c fi_dupinfo)
((reads == 0)) || fail "valgrind reports $reads invalid reads in fi_dupinfo"
ok
