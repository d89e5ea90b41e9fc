# `ferry move --method replay` has just begun when its node gets a deadline. The link carries a plain copy in well under the notice.
# Rule (deadlines.md): the node is empty in time, and the deadline overrides --method. A control run has no earlier move.
. "$CASES/../operator/operator.bash"
build large.c
start -n 2 ./program
if ! control; then
  order move 1 --to local2 --method replay --bandwidth 4MB/s &
  await 20 is_moving || fail "set-up: the move has not begun"
fi
order drain local1 --deadline 26 --bandwidth 40MB/s --no-wait || fail "set-up: $(last_words)"
must_be_empty_within 26 local1
