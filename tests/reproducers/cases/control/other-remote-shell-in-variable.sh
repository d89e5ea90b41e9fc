# NO DRAIN. OMPI_MCA_plm_rsh_agent lists a shell that is missing, and then one that takes only a host and a command.
# Rule: that one starts the job, as under mpirun, which a control run uses.
. "$CASES/launchers.bash"
start_ssh_hosts 2
printf '#!/bin/sh\n: >"%s/used-$1"; exec ssh "$@"\n' "$PWD" >enter
chmod +x enter
OMPI_MCA_plm_rsh_agent="absent : $PWD/enter" mpirun_line --host n0,n1 -n 2 ./where
[[ -e used-n0 ]] || fail "the shell was not given the host: $(complaint)"
must_be_right 0@n0 1@n1
