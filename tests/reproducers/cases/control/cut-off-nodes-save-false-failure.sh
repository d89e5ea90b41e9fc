# A spare and a node whose rank has exited are cut off while the job ends with 0. They return, and somebody gives `ferry attach`.
# Rule (outages.md): ferry does not say that the job has lost a node, since it has succeeded and all its output is out.
. "$CASES/ended_in_cut.bash" 0 3
said=$(timeout 20 "$FERRY" attach 2>&1 </dev/null)
[[ $said != *"was lost"* ]] || fail "the job has ended with 0, but attach says: $said"
ok
