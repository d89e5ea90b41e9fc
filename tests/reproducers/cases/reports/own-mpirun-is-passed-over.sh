# NO DRAIN: a script puts the user's own wrapper of mpirun first on PATH, which gives the ranks a setting. Under `ferry sbatch`
# the wrapper never runs, and the job ends with 0 and another result.
# Rule: the ranks have the setting, as under sbatch, which is the control run.
# Cause: the DEBUG trap of packaging/script/bash-env puts the stand-ins before any mpirun, whether or not that is an MPI's own.
. "$CASES/../reports/site.bash"
mkdir bin
printf '#!/bin/sh\nGRID=fine exec /usr/bin/mpirun.openmpi -x GRID "$@"\n' >bin/mpirun
chmod +x bin/mpirun
start_site 1
cat >job <<'END'
#!/bin/bash
#SBATCH --nodes=1 --ntasks-per-node=2 --output=job.out
export PATH=$HOME/bin:$PATH
mpirun sh -c 'echo grid ${GRID:-coarse}'
END
submit job
must_complete
grep -qx 'grid fine' job.out || fail "the job has completed with \"$(grep -m1 grid job.out)\""
ok
