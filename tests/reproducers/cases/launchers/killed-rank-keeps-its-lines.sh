# NO DRAIN: Perl prints a line and is killed before it flushes.
# Rule: the line arrives where the launcher gives a terminal, as both mpiruns and `srun -u` do. The others give a pipe.
. "$CASES/rules.bash"
script='print -t STDOUT ? "terminal\n" : "pipe\n"; kill "KILL", $$ if -t STDOUT'
for mpi in openmpi4 openmpi5; do use $mpi; line -n 1 perl -e "$script"; expect 137 terminal; done
for mpi in mpich intel; do use $mpi; line -n 1 perl -e "$script"; expect 0 pipe; done
unset USED
start_slurm 1
srun_line -N1 -u -n 1 perl -e "$script"; expect 137 terminal
srun_line -N1 -n 1 perl -e "$script"; expect 0 pipe
ok
