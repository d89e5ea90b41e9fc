# NO DRAIN: an agent is started after `ulimit -c 0`. The kernel ignores that limit where core_pattern names a program.
# Rule: the kernel would give such a program no key: the limit is 1, or the agent's memory is left out. A control run leaves it out.
. "$CASES/others.bash"
make_key key
control && echo 0 >/proc/self/coredump_filter
"$FERRY" agent --listen 127.0.0.1:7600 --key key &
agent=$!
await 10 listens 127.0.0.1:7600 || fail "set-up: the agent did not start"
limit=$(prlimit --pid $agent --core --noheadings --output SOFT)
((limit == 1 || (16#$(</proc/$agent/coredump_filter) & 1) == 0)) || fail "its limit is $((limit)), and its core has all its memory"
ok
