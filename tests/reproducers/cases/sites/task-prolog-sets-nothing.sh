# NO DRAIN: the site's TaskProlog makes a scratch directory, and exports its name. The job runs under salloc, as the manual advises.
# Rule: the ranks have that variable, as under mpirun.
. "$CASES/chain.bash"
printf '#!/bin/sh\nmkdir -p %s; echo export LOCAL_SCRATCH=%s\n' "$PWD/disk/job"{,} >prolog
chmod +x prolog
SLURM_SETTINGS=TaskProlog=$PWD/prolog start_slurm 2
launcher="ferry run"
! control || launcher="mpirun.openmpi --allow-run-as-root"
echo "$launcher --bind-to none -N 1 sh -c 'cd \"\$LOCAL_SCRATCH\"; echo works in \${PWD##*/}'" >script
submit --nodes=2
finish
must_be_right "works in job"{,}
