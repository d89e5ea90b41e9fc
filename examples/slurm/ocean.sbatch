#!/bin/bash
# Runs the ocean model on three nodes and keeps a fourth in reserve:
#
#     sbatch ocean.sbatch path/to/ocean --steps 100000
#
# A running job cannot grow, so spares are asked for here. When a node is set to DRAIN or FAIL,
# ferry moves its ranks to the spare and hands the node back. The first node runs this script, and
# must stay on. With ocean-salloc it need not.
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=2

# Without this, Slurm ends the job when any of its nodes goes down, even an empty one. Where
# sacct does not work, ferry needs --assume-no-kill to believe it.
#SBATCH --no-kill

exec ferry run --spares 1 --hand-back "$@"
