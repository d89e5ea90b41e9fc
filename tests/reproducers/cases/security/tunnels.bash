# Two nodes with agents, joined by tun0 (10.7.0.1N) over fast0. The file `seen` tells of a message outside the tunnel.
. "$CASES/others.bash"
build message.c
make_key key
two_nodes_on_two_networks
for i in 0 1; do
  on_node $i ip tuntap add tun0 mode tun
  [[ -z ${LINK_TYPE:-} ]] || on_node $i /usr/bin/python3 "$CASES/link-type.py" "$LINK_TYPE" || fail "set-up: no such link type"
  on_node $i ip address add 10.7.0.1$i/24 dev tun0
  on_node $i ip link set tun0 mtu 1400 up
  on_node $i /usr/bin/python3 "$CASES/tunnel.py" 10.8.0.1$i 10.8.0.1$((1 - i)) &
  on_node $i "$FERRY" agent --key key &
  await 10 listens_on_node $i 0.0.0.0:7600 || fail "set-up: agent $i did not start"
done
tunnel_is_up() { [[ -n $(on_node "$1" ss -Hlun sport = 5000) ]]; }
await 10 tunnel_is_up 0 && await 10 tunnel_is_up 1 || fail "set-up: no tunnel"
on_node 0 /usr/bin/python3 "$CASES/sniff.py" fast0 "the depth is" seen &
await 10 test -e seen.ready || fail "set-up: cannot read packets"

must_stay_in_tunnel() {
  finish
  check_job "rank "{0,1}" hears: the depth is 1000 m"
  await 1 test -e seen && fail "the program's messages went in the clear over the network outside the tunnel"
  ok
}
