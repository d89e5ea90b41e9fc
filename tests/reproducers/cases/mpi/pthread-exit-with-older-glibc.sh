# NO DRAIN: as main-ends-by-pthread-exit, with a C library that does not show its count of threads.
. "$CASES/main-ends-by-pthread-exit.sh"
