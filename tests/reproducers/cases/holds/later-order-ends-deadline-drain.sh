# `ferry drain --deadline 25 --timeout 60 --bandwidth 100MB/s` is under way. Somebody else gives a gentle `ferry drain --bandwidth 1MB/s --timeout 2`.
# Rule (deadlines.md): until the deadline "the --to, --bandwidth and --timeout of other drains do not apply". A control run has no second order.
. "$CASES/../operator/operator.bash"
build ../control/large.c
start -n 2 ./program
order drain local1 --no-wait --deadline 25 --timeout 60 --bandwidth 100MB/s || fail "set-up: $(last_words)"
control || order drain local1 --no-wait --bandwidth 1MB/s --timeout 2
must_be_empty_within 24 local1
