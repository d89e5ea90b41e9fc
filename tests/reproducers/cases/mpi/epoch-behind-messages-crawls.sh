# NO DRAIN: rank 0 is in MPI_Win_wait for rank 2, which first begins 160 MB of sends to it. It also has a receive open from rank 1.
# Rule: the job ends within 30 s. In a control run that receive is posted later, and the job takes 4 s.
build
NODES=(--local 3)
start -n 3 ./program $(control && echo later)
await 30 eval '! job_runs' || fail "the job has not ended after 30 s"
finish
must_be_right "40000 received"
