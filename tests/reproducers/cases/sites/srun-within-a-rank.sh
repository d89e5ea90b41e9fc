# NO DRAIN: a rank is a driver that starts an MPI program with srun, on its allocation's nodes.
# Rule: that program runs, as it does if Slurm's srun has started the driver. That is the control run.
. "$CASES/../control/control.inc"
. "$CASES/../mpi/other_mpis.bash"
CASES=$CASES/../mpi NAME=serial-tool-joins-the-job build_with mpich
start_slurm 2
launcher=(ferry srun)
! control || launcher=(srun)
timeout 40 salloc --quiet --nodes=2 "${launcher[@]}" -N 1 -n 1 srun --overlap --mpi=pmi2 -N 2 -n 2 ./program >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right 5050 5050
