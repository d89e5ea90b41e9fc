# NO DRAIN: on the provider udp;ofi_rxd, which `auto` counts as safe, one stray datagram to a rank's port ends the job with 139.
# Rule: the job ends with 0, or ferry does not take that provider without --link fabric.
# Promise: others cannot stop a job, and bytes that have proved nothing reach only OpenSSL or one HMAC.
# Cause: the endpoint listens on the node's address, and the provider parses a packet before ferry can check its key
# (src/link/fabric/endpoint.cpp:88, and socket_providers in src/link/fabric/settings.cpp:21).
# SECONDS: 300
[[ -e /usr/lib/x86_64-linux-gnu/libfabric.so.1 ]] || skip "needs libfabric"
build
export FERRY_FABRIC_PROVIDER='udp;ofi_rxd'
start -n 2 ./program
for address in $(ss -Hulpn | awk '/"program"/ { print $4 }'); do
  control || printf 'GET / HTTP/1.0\r\n\r\n' | cat >"/dev/udp/${address%:*}/${address##*:}"
done
sleep 2
finish
must_be_right "rank "{0,1}" is done"
