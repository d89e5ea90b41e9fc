# An ordinary user's job a has three hosts. On one of them the user starts job b with a plain `ferry run`, under another primary group, as after `newgrp` or `sg`.
# Rule (ferry-drain(1)): "A node must also stay on while another of your jobs has ranks ... there". In a control run b has the login's group.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
mkdir a b
as_ordinary_user
make_ssh_hosts 3
(cd a; exec "$FERRY" run --job a --bind-to none --ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}" -n 2 ../program) >"$SCRATCH/a.log" 2>&1 &
control && group=65534 || group=100
(cd b; on 1 setpriv --reuid 65534 --regid $group --clear-groups env HOME="$SCRATCH" "$FERRY" run --job b --bind-to none -n 2 ../program) >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e a/ready -a -e b/ready || fail "set-up: $(complaint)"
order drain --job a 10.9.0.11 && fail "exit 0 beside the launcher and both ranks of job b: $(last_words)"
grep -q 'must stay on' "$DRAINS" || fail "the drain says: $(last_words)"
touch a/stop b/stop; finish
must_be_right "${BOTH[@]}"
