# No two hosts share their records. A job in which nothing has moved is killed. Logins to its spare then hang for 40 s.
# Rule: a new job that does not use that spare starts within 10 s. In a control run logins work.
. "$CASES/store.bash"
make_site 2
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME" "$FERRY_HOME/returns"
for node in $N0 $N1; do inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME/returns"; done
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 true
kill -KILL $JOB
kill_nodes $N0 $N1
if ! control; then
  mv "$SCRATCH/ssh" "$SCRATCH/quick-ssh"
  printf '#!/bin/sh\ncase "$*" in *%s*) sleep 40; esac\nexec "%s" "$@"\n' $N1 "$SCRATCH/quick-ssh" >"$SCRATCH/ssh"
  chmod 755 "$SCRATCH/ssh"
fi
began=$SECONDS
next_job_runs || fail "the new job was refused: $(tail -1 "$ERR")"
((SECONDS - began < 10)) || fail "the launch took $((SECONDS - began)) s"
ok
