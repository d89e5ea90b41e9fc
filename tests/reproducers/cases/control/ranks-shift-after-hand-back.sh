# Slurm takes the allocation's first node back during the script's first job. A control run takes the second.
# Rule: in the next job the ranks keep their places, so each finds its own local restart file.
. "$CASES/two_runs.bash"
start_script --hand-back
if control; then hand_back n1; else hand_back n0; fi
must_read_own_files
