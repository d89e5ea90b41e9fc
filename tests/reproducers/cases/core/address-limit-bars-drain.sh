# Under `ulimit -v` of 3 GiB, a node with 32 ranks of 10 MB cannot be drained, and nothing says so before the drain.
# MUST MOVE. Sites give each process such a limit, and Slurm passes the user's on.
# Cause: the agent starts several threads for each moving rank. Each reserves a stack of `ulimit -s`, and the first 8 for each core an arena of 64 MiB.
. "$CASES/address-limit.bash"
drains_under_limit 3072 2
must_move "${OUTPUT[@]}"
