# MUST MOVE: agents are started by a remote shell that does not encrypt, at the launch and at a rejoin.
# Rule: neither the root key nor the job's is in what that shell carries, as text or as bytes.
. "$CASES/others.bash"
make_key key
build idle.c
cat >"$SCRATCH/rsh" <<END
#!/bin/bash
echo "\$*" >>$SCRATCH/carried
exec sh -c "\${!#}" < <(exec tee -a $SCRATCH/carried 2>/dev/null) > >(exec tee -a $SCRATCH/carried 2>/dev/null)
END
chmod +x "$SCRATCH/rsh"
NODES=(--host 127.0.0.10,127.0.0.11,127.0.0.12 --spares 1 --ssh "$SCRATCH/rsh" --key key --rejoin manual)
start -n 2 ./program
job_key=$(<"$FERRY_HOME/keys/$(basename -s .json "$FERRY_HOME"/jobs/*.json)")
drain 1 --stay-on
port=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][1]["port"])' <"$FERRY_HOME"/jobs/*.json)
kill -KILL "$(status nodes 1 pid)"
is_gone() { ! listens "0.0.0.0:$port"; }
await 20 is_gone || fail "set-up: the agent did not end"
"$FERRY" undrain 127.0.0.11 >>"$DRAINS" 2>&1 || fail "set-up: the node did not return: $(drain_complaint)"
grep -q -e --rejoin= "$SCRATCH/carried" || fail "set-up: the shell did not start the new agent"
finish
for key in "$(<key)" "$job_key"; do
  { cat "$SCRATCH/carried"; od -An -v -tx1 "$SCRATCH/carried" | tr -d ' \n'; } | grep -aq "$key" &&
    fail "a key went through the shell in the clear"
done
must_move "rank "{0,1}" "{begins,ends}
