# MUST NOT HARM: a rank that has exited has left its result on a FUSE disk that only its node has.
# Rule: the drain does not say that the node may lose power.
set_up_node() { mount -t tmpfs disk server; bindfs server disk; }
. "$CASES/exited-files-on-fuse.bash"
control || ((DRAIN_STATUS != 0)) || fail "\"$(tail -1 "$DRAINS")\", but it has the only copy of disk/result"
must_not_harm
