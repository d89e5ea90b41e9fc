# The local disks belong to the machines' ordinary user, who has staged a set of many files on each. A job of root's reads it, and its loader leaves an index in that directory.
# Rule (local-files.md): MUST MOVE, and the rank still reads the set. In a control run there is no index.
AS_USER=0 DISK_SIZE=256M MKFS="-N 150000"
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1 $N2; do on $node "mkdir data; cd data; seq ${COUNT:-30000} | xargs touch; echo sample >1; chown -R 1000:1000 ..; mkdir ../run"; done
start_job -n 1 --spares 2
rank 0 "$(control || echo 'echo 1 >../data/index')"
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain exited with $?: $(drain_complaint)"
rank 0 'cat ../data/1; wc -l </proc/self/mounts >&2'
ferry drain $(status ranks 0 node) >>"$DRAINS" 2>&1 || fail "the second drain exited with $?: $(drain_complaint)"
end_job
must_not_harm sample
