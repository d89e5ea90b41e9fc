# MUST NOT HARM: a rank exits early, and leaves a command running on a node that is then drained.
# Rule: the drain does not confirm the node while the command runs, and does once that has ended.
start -n 2 sh -c 'if [ $FERRY_RANK = 1 ]; then (until [ -e go ]; do sleep 0.1; done) >/dev/null 2>&1 &
  else touch ready; until [ -e stop ]; do sleep 0.1; done; fi'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 60 has_exited || fail "set-up: rank 1 has not exited"
if ! control; then
  drain 1 && fail "the drain confirmed a node on which the command runs"
  grep -q 'rank 1 has exited.*last processes.*--accept exited-files' "$DRAINS" || fail "no refusal names it: $(drain_complaint)"
fi
touch go
control || await 30 "$FERRY" drain local1 || fail "the drain still fails after the command's end"
finish
must_not_harm
