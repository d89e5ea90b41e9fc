# MUST MOVE: standing agents have their key in ~/.ferry/key, on nodes that mount the home read-only. $FERRY_HOME is not set.
build ../control/idle.c
unset FERRY_HOME; export HOME=$SCRATCH/user
(umask 077; mkdir -p "$HOME/.ferry"; od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$HOME/.ferry/key")
for i in 0 1 2; do
  mkdir -m 1777 "$SCRATCH/var-tmp-$i"
  unshare --mount bash -ec 'mount --bind -o ro "$HOME" "$HOME"; mount --bind "$0" /var/tmp; exec "$@"' "$SCRATCH/var-tmp-$i" \
    "$FERRY" agent --listen "127.0.0.1$i:7600" 2>"$SCRATCH/agent-$i.log" &
  await 120 is_set_up $i $!
  listens "127.0.0.1$i:7600" || fail "the agent does not start: $(<"$SCRATCH/agent-$i.log")"
done
NODES=(--launcher none --host 127.0.0.10,127.0.0.11,127.0.0.12 --spares 1)
start -n 2 ./program; drain 1; finish
must_move "rank "{0,1}" "{begins,ends}
