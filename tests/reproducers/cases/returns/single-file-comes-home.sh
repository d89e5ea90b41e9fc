# MUST MOVE: an ordinary user has a log in a directory of root's, outside all roots. One spare has another file of that name, and the other has none. The rank adds a line on each node.
# Rule (local-files.md): it travels and comes home in place. The spares stay as they were, and the rank still sees the second one's neighbouring file.
AS_USER=1
. "$CASES/machines.bash"
make_machines 3
for node in $N0 $N1 $N2; do inside $node sh -ec "mkdir /var/model; echo 'site of $node' >/var/model/settings"; done
for node in $N0 $N1; do inside $node sh -ec "echo 'from $node' >/var/model/log; chown $OWNER /var/model/log"; done
inode=$(inside $N0 stat -c %i /var/model/log)
WORK=/scratch start_job -n 1 --spares 2 --rejoin manual "${SHARED[@]}"
rank 0 'echo one >>/var/model/log'
control || must_drain $N0 --to $N1
rank 0 'echo two >>/var/model/log; chmod 640 /var/model/log'
control || must_drain $N1 --to $N2
rank 0 'echo three >>/var/model/log; xargs </var/model/log; cut -c1-4 /var/model/settings; ls /var/model | xargs'
end_job
found=$(inside $N0 sh -c 'xargs </var/model/log; stat -c "%i %a" /var/model/log' | xargs)
[[ $found == "from $N0 one two three $inode 640" ]] || fail "the job ended with $JOB_STATUS, and the first node has \"$found\""
[[ $(inside $N1 cat /var/model/log) == "from $N1" && $(inside $N2 ls /var/model) == settings ]] || fail "a spare has changed"
for node in $N0 $N1 $N2; do [[ -z $(inside $node find /var /scratch -maxdepth 2 -name '.ferry-store-????????????????') ]] || fail "a store stays on $node"; done
must_not_harm "from $N0 one two three" site "log settings"
