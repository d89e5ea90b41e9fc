# NO DRAIN: rank 2 sends rank 0 300 MB, and then a token by way of rank 1, which tests for it every 8 s. Rank 0 awaits the token first.
# Rule: the job ends within 30 s. In a control run rank 0 takes the token from any source, and the job takes 8 s.
build
NODES=(--local 3)
start -n 3 ./program $(control && echo any)
await 30 eval '! job_runs' || fail "the job has not ended after 30 s"
finish
must_be_right "all received"
