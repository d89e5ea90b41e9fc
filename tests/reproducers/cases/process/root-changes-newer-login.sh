# MUST MOVE: two users log in after a job of root's has begun. Their sessions write in their directories in /run/user, and the job writes in one.
# Rule: the job's file refuses the drain by name. The sessions' files need no option.
mount -t tmpfs run /run && mkdir /run/user || fail "set-up: cannot mount /run"
LOGINS=1
. "$CASES/system_disks.bash"
agent=$(ss -Hltnp src 127.0.0.10:7600 | sed -n 's/.*pid=\([0-9]*\).*/\1/p' | head -1)
on_node() { nsenter --mount --target "$agent" sh -ec "$1" || fail "set-up: cannot run $1"; }
watches_rest() { ! ps -o stat= -C ferry-watch | grep -qv '^[SZ]'; }
for directory in /run/user/{0,1000}; do
  on_node "mkdir $directory; mount -t tmpfs -o mode=700 login $directory"
  await 30 watches_rest || fail "set-up: the watch is still busy"
  on_node "mkdir $directory/systemd; echo session >$directory/systemd/unit"
done
refuses_after 'echo new >' /run/user/0/made
drain 0 "${DECLARED[@]}"
finish
must_move
