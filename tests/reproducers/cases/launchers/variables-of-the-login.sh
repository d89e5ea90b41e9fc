# NO DRAIN: only the nodes' logins set the variable that names the scratch directory.
# Rule: the ranks have it, as under mpirun. They lack those of the login's session, which ends before they start.
. "$CASES/rules.bash"
eval "$(declare -f make_ssh_keys | sed 's,SetEnv ,&SITE_SCRATCH=/scratch ,')"
start_ssh_hosts 2
mpirun_line --host n0,n1 -n 2 sh -c 'echo "$SITE_SCRATCH/run"'
expect 0 /scratch/run /scratch/run
control && ok
unset SSH_CONNECTION
mpirun_line --host n0,n1 -n 2 sh -c 'echo "${SSH_CONNECTION:-none}"'
must_be_right none none
