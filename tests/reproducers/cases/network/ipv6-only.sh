# MUST MOVE: the nodes have only IPv6 addresses, and their agents listen where they do by default.
. "$CASES/networks.inc"
build late-gather.c
make_nodes
ip address add fd00:200::fe/64 dev lan0 nodad || skip "needs IPv6"
for i in $NUMBERS; do
  on "n$i" ip -4 address flush dev eth0
  on "n$i" ip address add "fd00:200::$((i + 1))/64" dev eth0 nodad
  echo "fd00:200::$((i + 1)) n$i"
done >names
replace_file /etc/hosts <names
start_agents
start -n 2 ./program
drain 1
finish_within 40 "the job hangs"
must_move "sum 1"
