# MUST NOT HARM: a rank reads its CPU time in /proc.
# Rule: that does not go back in a drain, or the drain exits 1.
. "$CASES/obey.bash"
start -n 1 bash -c 'until read -ra stat </proc/self/stat; ((stat[13] >= 100)); do :; done; exec ./program'
as 0 'cut -d" " -f14 /proc/$PPID/stat >../before'
drain 0
as 0 'cut -d" " -f14 /proc/$PPID/stat >../after'
finish
(($(<after) >= $(<before))) || fail "went back: $(cat before after)"
must_not_harm
