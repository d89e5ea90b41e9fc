# NO DRAIN: a thread that samples /proc/self/statm with fscanf is cancelled. Rule: the stream is not left locked, so that fclose returns.
build
launch 1 -n 1 ./program
must_be_right "closed"
