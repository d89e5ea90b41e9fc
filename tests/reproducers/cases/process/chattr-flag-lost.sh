# MUST NOT HARM: a rank has marked a file on its own disk as not to be dumped.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
need chattr
. "$CASES/own_disks.bash"
on_node 0 sh -c 'touch probe && chattr +d probe && rm probe' || skip "tmpfs has no chattr flags"
build quiet.c
one_rank_job 'echo 1 >out; chattr +d out' 'lsattr out | tr -d -- -'
drain 1
finish
must_not_harm "d out"
