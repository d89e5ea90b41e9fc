# MUST MOVE: a rank is drained and comes back to its first node. The script then runs `tar` over the job's directory, which is a root on the same disk as /var/tmp.
# Rule (local-files.md): it meets no store there. In a control run there is no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node install -d -o $OWNER /var/job; done
WORK=/var/job start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 'echo one >out'
control || { must_drain $N0; ferry undrain $N0 >/dev/null; must_drain $N1; }
packed=$(on $N0 'tar -C /var/job -cf /scratch/saved .; tar -tf /scratch/saved; rm /scratch/saved' 2>&1) || fail "$packed"
rank 0 'echo two >>out'
end_job
[[ $(on $N0 'xargs </var/job/out') == "one two" ]] || fail "the result is not at home"
must_be_right
