# NO DRAIN: an agent crashes under a hard core limit of 0, which the kernel ignores where core_pattern names a program.
# Rule: it dies of that signal, and is not dumpable by then. core_pattern is the whole machine's, so the case reads the calls.
. "$HERE/cases/control/control.inc"
need strace
make_key
strace -o calls -e trace=prctl sh -c 'echo $$ >pid; exec "$0" agent --listen 127.0.0.1:7600 --key "$1"' "$FERRY" "$SCRATCH/key" &
await 30 listens 127.0.0.1:7600 || fail "set-up: the agent did not start"
control && ok
kill -ABRT "$(<pid)"
wait $!
grep -q 'killed by SIGABRT' calls || fail "the agent ended otherwise: $(tail -1 calls)"
grep -q 'PR_SET_DUMPABLE, SUID_DUMP_DISABLE) *= 0' calls || fail "the agent was dumpable when it died"
ok
