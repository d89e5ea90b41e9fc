# A rank has 200 MiB, all in swap. In a control run none is.
# Rule: the bytes that `ferry status` gives for a drain are at least half of what the drain then carries.
(($(wc -l </proc/swaps) > 1)) || skip "needs swap"
. "$CASES/forecast.inc"
check_forecast private 200 200 "$(control && echo 0 || echo 200)"
