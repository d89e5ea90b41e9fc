# MUST NOT HARM: a rank begins to close a file on FUSE after the freeze has looked at its thread, and before it stops that.
# Rule: the drain is refused by name before it attaches to the rank, and the job ends with 0 and the undisturbed output.
pkg-config --exists fuse3 || skip "needs libfuse3-dev"
need strace
build
cc -DSERVER -DHERE="\"$PWD\"" -o server "$CASES/fuse-close-interrupted.c" $(pkg-config --cflags --libs fuse3) ||
  fail "the case's server does not build"
mkdir bucket
./server bucket || skip "cannot mount FUSE"
touch uploading # while it exists, a close is quick
ACCEPT_FUSE=()
start -n 2 ./program
is_traced() { ! grep -q 'TracerPid:\s0' "/proc/$1/status"; }

# strace would hold the agent in the gap, just after it has attached to the thread.
if ! control; then
  agent=$(status nodes 1 pid) && rank=$(status ranks 1 pid) || fail "set-up: no status"
  strace -f -qq -o /dev/null --trace=ptrace --inject=ptrace:delay_exit=100s -p "$agent" &
  holder=$!
  await 30 is_traced "$agent" || fail "set-up: strace did not attach"
  drain 1 --method stop-and-copy &
  order=$!
  await 30 grep -q -e '--accept fuse' "$DRAINS" || fail "the drain was not refused for FUSE"
  ! is_traced "$rank" || fail "the rank was stopped"
fi
rm uploading
touch close
await 30 test -e uploading || fail "set-up: the file was never closed"
if ! control; then
  kill -KILL $holder
  wait $order
  DRAIN_STATUS=$?
fi
finish
must_not_harm "close: Success"
