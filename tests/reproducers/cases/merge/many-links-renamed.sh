# MUST MOVE: a moved rank renames 8,000 hard links of one file. The return takes no more than 10 s.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
rank 'mkdir d; echo x >f; python3 -c "import os
for i in range(8000): os.link(\"f\",f\"d/{i}\")"'
move_on
rank 'mkdir e; mv d/* e'
began=$SECONDS
job_ends
((SECONDS - began <= 10)) || fail "the return took $((SECONDS - began)) s"
must_come_home
