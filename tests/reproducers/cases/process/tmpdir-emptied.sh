# MUST NOT HARM: a site's cleaner removes every entry from the node's /tmp, as tmpwatch does during a long run.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build quiet.c
. "$CASES/own_disks.bash"
one_rank_job 'echo day 1 >>log' 'echo day 2 >>log; cat log'
find "$TMPDIR" -mindepth 1 -delete
drain 1
finish
must_not_harm "day "{1,2}
