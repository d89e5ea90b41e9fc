# NO DRAIN. The host file's names have a domain, and those of a rank file or of --host have none.
# Rule: the job runs as under mpirun, which a control run uses.
. "$CASES/launchers.bash"
start_ssh_hosts 2
printf 'n%s.cluster.test slots=1\n' 0 1 >nodes
mpirun_line --hostfile nodes --host n1 -n 1 ./where
check_job 0@n1
printf 'rank 0=n1 slot=0\nrank 1=n0 slot=0\n' >places
mpirun_line --hostfile nodes --rankfile places -n 2 ./where
must_be_right 0@n1 1@n0
