# NO DRAIN: on the provider tcp;ofi_rxm, a rank keeps a socket for every peer that it has ever had, until its own `fopen` fails.
# Rule: the job ends with 0, as with --link tcp. The limit of 64 descriptors and 48 ranks stand for 1,024 and about 800.
# Promise: docs/internals/channels.md: links take a third of the descriptor limit.
# Cause: Endpoint::find_peer never removes a peer (src/link/fabric/endpoint.cpp:120), so the provider keeps its connection
# when the link is closed, and links_that_fit does not count it (src/rank/engine/links.cpp:61).
# SECONDS: 300
[[ -e /usr/lib/x86_64-linux-gnu/libfabric.so.1 ]] || skip "needs libfabric"
build
control && link=tcp || link=fabric
FERRY_FABRIC_PROVIDER='tcp;ofi_rxm' "$FERRY" run --bind-to none --local 24 -n 48 --link $link sh -c 'ulimit -n 64; exec ./program' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
! grep -q '^no file' "$OUT" || fail "the job ended with $JOB_STATUS: $(<"$OUT")"
must_be_right "47 written"
