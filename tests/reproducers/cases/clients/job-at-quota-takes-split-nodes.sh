# NO DRAIN: an older job of the account waits for its limit of nodes. `ferry sbatch` gives up the script's nodes all the same, that job takes the room, and the script does not start.
# Rule: the script runs, as under sbatch, which is the control run. sbatch.md says that it "gives up no node while other jobs wait".
# Cause: do_others_wait_for() in src/scheduler/slurm/members.cpp passes over the reasons Assoc* and QOS*, which the shrink itself removes.
need slurmdbd; need mariadbd
. "$CASES/site.inc"
