# NO DRAIN: under Open MPI 5, rank 0 begins a send of 1 MiB and computes. Rank 1 begins 240 MB of short sends to it, and then receives.
# Rule: rank 0 grows by under 128 MiB while it computes. In a control run its own message is short.
. "$CASES/other_mpis.bash"
build_with openmpi5
"$FERRY" run --bind-to none --local 2 -n 2 ./program $(control && echo short) >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "under 128 MiB more"
