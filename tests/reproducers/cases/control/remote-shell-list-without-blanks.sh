# NO DRAIN. The environment has OMPI_MCA_plm_rsh_agent=ssh:rsh, Open MPI's list without blanks.
# Rule: the job runs as under mpirun, which a control run uses.
. "$CASES/launchers.bash"
start_ssh_hosts 2
OMPI_MCA_plm_rsh_agent=ssh:rsh mpirun_line --host n0,n1 -n 2 ./where
must_be_right 0@n0 1@n1
