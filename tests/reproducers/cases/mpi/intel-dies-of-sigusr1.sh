# NO DRAIN: under Intel MPI a rank gets SIGUSR1, as from Slurm's --signal or from the launcher.
# Rule: as under mpiexec, its handler runs once and the job ends with 0.
. "$CASES/other_mpis.bash"
build_with intel
if control; then under_its_mpiexec -n 2 ./program; else launch 2 -n 2 ./program; fi
must_be_right "warnings: 1"
