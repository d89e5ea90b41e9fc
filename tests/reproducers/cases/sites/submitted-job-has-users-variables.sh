# NO DRAIN: a rank submits a job. The user has settings of MPI that ferry replaces or removes for its ranks.
# Rule: that job has the user's settings and none of ferry's, as after Slurm's srun. That is the control run.
. "$CASES/chain.bash"
start_slurm 1
printf '#!/bin/bash\n%s\n' 'env >draft; echo "$@" >arguments; mv draft variables' >script
launcher=(ferry srun)
! control || launcher=(srun)
OMPI_MCA_pml=ob1 I_MPI_PMI_LIBRARY=/site/pmi.so LD_PRELOAD=libm.so.6 salloc --quiet --ntasks=1 \
  "${launcher[@]}" -n 1 sbatch --quiet --output="$ERR" script one two || fail "set-up: the first job has failed"
await 60 test -e variables || fail "the second job has not ended"
seen=$(grep -E '^(OMPI_|I_MPI_|MPIR_|MPI_|PMI_|FI_|FLUX_|LD_PRELOAD|FERRY_(RANK|SCRATCH|FORMER))' variables | grep -vxFf <(env) | sort | xargs)
[[ $seen == "I_MPI_PMI_LIBRARY=/site/pmi.so LD_PRELOAD=libm.so.6 OMPI_MCA_pml=ob1" ]] || fail "it has ${seen:0:200}"
[[ $(<arguments) == "one two" ]] || fail "its arguments are $(<arguments)"
ok
