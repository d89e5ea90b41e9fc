# NO DRAIN: MPI_Request_get_status_all, _any and _some do not sleep on a core that ranks share.
# Rule: three ranks of MPICH on one core make 150,000 such calls each within 40 s.
. "$CASES/other_mpis.bash"
build_with mpich
taskset -cp "$(awk '/^Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)" $$ >/dev/null
if control; then under_its_mpiexec -n 3 ./program; else launch 1 -n 3 ./program; fi
must_be_right "150000 looks"
