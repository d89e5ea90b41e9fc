# NO DRAIN: rank 0 waits for a lock in rank 1's window, which rank 2 holds while it sends rank 0 200 MB. Rank 1 waits for rank 0.
# Rule: the job ends within 30 s. In a control run rank 1 receives from any source, and the job takes 5 s.
build
NODES=(--local 3)
start -n 3 ./program $(control && echo any)
await 30 eval '! job_runs' || fail "the job has not ended after 30 s"
finish
must_be_right "all received"
