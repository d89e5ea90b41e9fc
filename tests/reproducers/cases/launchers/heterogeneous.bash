# submit_with_components: runs its input as the script of a job with the components n[0-2] and n3. There $SRUN is `ferry srun`.
. "$CASES/rules.bash"
eval "$(declare -f start_slurm | sed 's/batch_sched_delay=0/&,bf_interval=1/')"
start_slurm 4
submit_with_components() {
  local srun="ferry srun --assume-no-kill"
  ! control || srun="srun --mpi=none"
  { printf '#!/bin/bash\n#SBATCH --nodes=3 --exclusive\n#SBATCH hetjob\n#SBATCH --nodelist=n3 --ntasks=2\nSRUN="%s"\n' "$srun"; cat; } >script
  sbatch --quiet --wait --no-kill --output="$OUT" --error="$ERR" script &
  JOB=$!
}
