# MUST NOT HARM: a rank has reserved space for half of a file on its own disk.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
. "$CASES/own_disks.bash"
build quiet.c
one_rank_job 'truncate -s 8M out; fallocate -l 4M out' 'du -m out | cut -f1'
drain 1
finish
must_not_harm 4
