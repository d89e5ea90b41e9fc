# MUST NOT HARM: a signal handler that has interrupted a reading of the clock waits in a write to a pipe.
# Rule: that write is whole. The drain may succeed or exit 1.
build
start -n 2 ./program
drain 1
finish
must_not_harm "rank "{0,1}": wrote 1048576 bytes"
