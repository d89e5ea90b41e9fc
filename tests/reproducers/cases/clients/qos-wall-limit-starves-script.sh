# NO DRAIN: the partition's time limit is a QOS's MaxWall. With --script-partition and a longer --time, every node is requested for the script's whole time, and none ever starts.
# Rule: the script runs. The control run has the same limit as the partition's MaxTime. The manual says: "The script's --time then has to fit only that partition."
# Cause: longest_time_in() in src/scheduler/slurm/members.cpp reads only the partition's limit, and nothing looks at why a request waits.
need slurmdbd; need mariadbd
. "$CASES/site.inc"
