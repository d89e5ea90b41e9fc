# NO DRAIN: a bash script has a step, and then loads its MPI's module and runs mpirun in a function. `ferry sbatch` cancels the job.
# Rule: it ends with 0 and the right sum, as under sbatch, which is the control run. So does one that has both before `| tee`.
# Cause: functions and subshells do not inherit the DEBUG trap of packaging/script/bash-env, and judge_script() trusts it in bash.
. "$CASES/../reports/site.bash"
[[ -r /usr/share/modules/init/bash ]] || skip "needs environment-modules"
mkdir -p openmpi/bin modules
ln -s /usr/bin/mpirun.openmpi openmpi/bin/mpirun
printf '#%%Module1.0\nprepend-path PATH %s\n' "$PWD/openmpi/bin" >modules/openmpi
start_site 2
for line in 'simulate' 'simulate | tee log'; do
  cat >job <<END
#!/bin/bash
#SBATCH --nodes=2 --ntasks-per-node=2 --output=job.out
. /usr/share/modules/init/bash
module use \$HOME/modules
simulate() {
  module load openmpi
  mpirun ./model
}
srun mkdir -p work
$line
END
  submit job
  must_complete
  must_print "4 ranks, sum 10"
done
ok
