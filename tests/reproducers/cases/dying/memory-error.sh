# MUST MOVE: a rank has pages with memory errors, and moves by each method.
# Rule: they still give SIGBUS, the others are right, and one that the rank discards is fresh.
build poisoned.c
DISCARDS=1 start -n 1 ./program
[[ -e unsupported ]] && skip "needs UFFDIO_POISON"
for method in stop-and-copy pre-copy replay; do
  drain 0 --method $method
  control || "$FERRY" undrain "$DRAINED" >/dev/null
done
control || grep -q 'a memory error has destroyed 12 KiB' "$DRAINS" || fail "no warning: $(drain_complaint)"
finish
must_move "3 poisoned, 0 wrong" fresh
