# MUST NOT HARM: a thread waits in recvmsg with MSG_WAITALL, and has half of its bytes. A descriptor comes with the other half.
# Rule: it gets that descriptor. The drain may succeed or exit 1.
build
start -n 2 ./program
drain 1
finish
must_not_harm "rank "{0,1}": 2 bytes and 1 descriptors"
