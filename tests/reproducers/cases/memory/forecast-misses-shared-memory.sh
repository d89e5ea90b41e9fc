# A rank has 200 MiB of anonymous memory with MAP_SHARED, as from Python's mmap.mmap(-1, size). In a control run it is private.
# Rule: the bytes that `ferry status` gives for a drain are at least half of what the drain then carries.
. "$CASES/forecast.inc"
check_forecast "$(control && echo private || echo shared)" 200 200 0
