# NO DRAIN: someone who can forge packets in srun's streams asks for the key before the agent does.
# Rule: he gets no answer. A wrapper round the agent plays him. In a control run he asks nothing.
. "$CASES/others.bash"
start_slurm
cat >forger <<END
#!/bin/bash
own=09$(printf %062d 0)
((${CONTROL:-0})) && exec "\$@"
echo "ferry-agent-asks n0 \$own"
read -rt 20 receiver _ && [[ \$receiver == "\$own" ]] && touch $PWD/answered
touch $PWD/asked
END
chmod +x forger
salloc -Q -N1 "$FERRY" run --bind-to none --agent-prefix "$PWD/forger" -n 1 true >"$OUT" 2>"$ERR"
control || [[ -e asked ]] || fail "set-up: nobody asked: $(complaint)"
[[ ! -e answered ]] || fail "the launcher has encrypted the root key to the forger's public key"
ok
