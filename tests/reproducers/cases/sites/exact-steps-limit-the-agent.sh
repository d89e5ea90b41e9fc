# NO DRAIN: a script exports SLURM_EXACT=1, as some sites advise. Its four tasks on a node have 100 MB each, and use 50.
# Rule: the job ends well, as under srun.
. "$CASES/chain.bash"
SLURM_SETTINGS=$(printf '%s\n' SelectTypeParameters=CR_CPU_Memory JobAcctGatherParams=OverMemoryKill \
  JobAcctGatherFrequency=1 'NodeName=DEFAULT RealMemory=1000') start_slurm 1
launcher="ferry srun"
! control || launcher=srun
cat >script <<END
export SLURM_EXACT=1
$launcher /usr/bin/python3 -c 'import time; data = b"x" * 50_000_000; time.sleep(5); print("done")'
END
submit --ntasks=4 --mem-per-cpu=100
finish
must_be_right done{,,,}
