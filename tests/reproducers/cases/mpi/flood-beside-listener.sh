# NO DRAIN: one thread waits for an idle rank, while another needs a token that follows 500 MiB of messages.
# Rule: the job ends. If the first thread's wait counted as the whole rank's, it would take over two minutes.
control && skip "within a node, mpirun buffers no message of this size"
build
launch 1 -n 4 ./program
must_be_right "all received"
