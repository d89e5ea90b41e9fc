# NO DRAIN: ranks 0 and 1 fill their buffers for each other, and rank 1 also has a message for rank 2, which is slow.
# Rule: no send fails before rank 2 has begun to receive, since that frees room. In a control run it is prompt.
. "$CASES/other_mpis.bash"
build_with mpich
"$FERRY" run --bind-to none --local 1 -n 3 ./program $(control && echo prompt) >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "failed at last" "failed at last"
