# MUST NOT HARM: a process of the rank makes the rank's output the controlling terminal of its session.
# Rule: it can still open /dev/tty afterwards, or the move is refused by name.
NODES=(--local 2 --spares 1)
start --emulate openmpi4 -n 1 setsid --wait bash -c 'exec 3<>/dev/stdout; touch ready; until [ -e stop ]; do sleep 0.05; done; echo kept >/dev/tty'
drain 0 || control || grep -q 'controlling terminal' "$DRAINS" || fail "the refusal gives another reason: $(drain_complaint)"
finish
must_not_harm kept
