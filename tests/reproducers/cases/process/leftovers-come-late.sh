# NO DRAIN: a rank leaves many results in the TMPDIR that ferry gave it, and the job script collects them at once.
# Rule: as under mpirun, all are in the node's temporary directory when the launcher returns.
mount -t tmpfs tmp "$TMPDIR"
job=(-n 1 sh -c 'cd "$TMPDIR"; seq -f result.%g 20000 | xargs touch')
control || job=(-x TMPDIR= "${job[@]}")
set_up_node() { :; }
start_own_nodes
if control; then under_mpirun "${job[@]}"; else "$FERRY" run "${NODES[@]}" "${job[@]}" >"$OUT" 2>"$ERR"; fi
count=$(ls -f "$TMPDIR" | grep -c '^result')
((count == 20000)) || fail "only $count of 20000 results were there"
ok
