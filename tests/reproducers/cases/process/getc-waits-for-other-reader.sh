# NO DRAIN: four threads take one-byte tasks from one pipe with getc, and the next task is written when the last is done.
# Rule: a getc that has its byte returns, although another thread waits for the next.
build
launch 1 -n 1 ./program
must_be_right "all tasks done"
