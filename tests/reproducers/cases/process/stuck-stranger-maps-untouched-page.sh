# MUST NOT HARM: a stuck process has mapped the rank's open file, and has not yet touched the page. It stores there once its file server is back.
# Rule: the drain is refused for that process, and the rank reads what was stored.
. "$CASES/stuck-stranger.bash"
build
mv program stranger
start_stranger on_node 1
drain 1
end_stranger
await 20 test -e stored || fail "set-up: the stranger has not stored"
finish
control || grep -q "process $STRANGER here is stuck.*result.1" "$DRAINS" || fail "no refusal names the stranger"
must_not_harm result Result
