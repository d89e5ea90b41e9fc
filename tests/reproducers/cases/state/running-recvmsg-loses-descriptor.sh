# MUST NOT HARM: a stop finds a thread running in a recvmsg with MSG_WAITALL, where /proc does not show the call. A descriptor comes with its last byte.
# Rule: no descriptor is lost. A race, so the case drains 15 times.
build
start -n 1 ./program
for _ in {1..15}; do
  drain 0 --method stop-and-copy && ! control && "$FERRY" undrain "$DRAINED" >/dev/null
done
finish
must_not_harm "0 descriptors are lost"
