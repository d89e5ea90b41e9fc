# MUST MOVE: the node of a heterogeneous job's second component is drained.
# Rule: its rank moves to the spare, which is the last node of the first component.
. "$CASES/heterogeneous.bash"
build ../process/quiet.c
submit_with_components <<'END'
[[ $SRUN == ferry* ]] || { touch ready; echo done; exit; }
$SRUN --spares 1 -n 2 ./program : -n 1 ./program && echo done
END
await 60 ready_or_over
[[ -e ready ]] || fail "the job did not get ready: $(complaint)"
control || [[ $(status ranks 2 node) == n3 ]] || fail "the second part is on $(status ranks 2 node)"
drain 2
control || [[ $(status ranks 2 node) == n2 ]] || fail "the rank is on $(status ranks 2 node): $(drain_complaint)"
finish
must_move done
