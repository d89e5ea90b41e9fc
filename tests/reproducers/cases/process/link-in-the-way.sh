# MUST NOT HARM: a rank runs `mkdir -p` through a link of its node's, and `ln -s` onto a file that is not the job's.
# Rule: the job ends with 0, and both keep their names on their node. The drain may succeed or exit 1.
build quiet.c
stage() { (($1 != 1)) || { ln -s /usr scratch; echo "last year's" >thesis.nc; }; }
. "$CASES/own_disks.bash"
one_rank_job 'mkdir -p scratch; ln -s draft thesis.nc 2>/dev/null || true' 'echo done'
drain 1
finish
on_node 1 test -L scratch -a -f thesis.nc || fail "a name that the job never made is gone: $(on_node 1 ls -A)"
must_not_harm done
