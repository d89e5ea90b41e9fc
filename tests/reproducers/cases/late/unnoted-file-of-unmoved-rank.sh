# Rank 0 moves in beside rank 1, whose tool writes `log` by a file action of posix_spawn. Rank 0 then appends to its own `log`.
# Rule: each first node's log has only its own rank's line. A control run moves nothing.
. "$CASES/site.bash"
cat >spawn.py <<'END'
import os
output = os.POSIX_SPAWN_OPEN, 1, "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644
os.waitpid(os.posix_spawn("/bin/echo", ["echo", "one"], os.environ, file_actions=[output]), 0)
END
make_site 2
for node in $N0 $N1; do on $node 'mkdir run'; done
HOSTS=$N0:1,$N1:2
start_job -n 2 --rejoin manual
rank 0 true
control || must_drain $N0
rank 1 "${MAKER:-/usr/bin/python3 $TOP/spawn.py}"
rank 0 'sleep 3; echo zero >>log'
end_job
found=$(on $N0 'cat run/log' | xargs)
[[ $found == zero ]] || fail "exit $JOB_STATUS, and rank 0's log has come home as [$found]"
must_be_right
