# MUST NOT HARM: a thread waits in recvmmsg with MSG_WAITALL, and has half of a message. A descriptor comes with the other half.
# Rule: it gets that descriptor.
build descriptor-within-awaited-bytes.c
start -n 1 -x BY_RECVMMSG=1 ./program
drain 0 --timeout 15
finish
must_not_harm "rank 0: 2 bytes and 1 descriptors"
