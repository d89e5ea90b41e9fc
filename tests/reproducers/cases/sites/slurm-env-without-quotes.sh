# As places-lost-in-plain-srun, but the script has no quotes round `$(ferry slurm-env)`, so `eval` gets one line.
UPDATE='$(ferry slurm-env)'
. "$CASES/places-lost-in-plain-srun.sh"
