# MUST NOT HARM: a job of root's has two programs on one node, each with its own -wdir on the system's disk, in which its input is staged.
# The spare has those directories from an earlier run. Rule: the drain is refused, or both programs go on reading their own input.
[[ $FERRY != /opt/* ]] || skip "ferry is in /opt"
set_up_node() {
  mkfs.ext4 -q "$SCRATCH/system$1" 16M; mount -o loop "$SCRATCH/system$1" /opt
  mkdir /opt/ocean /opt/air
  { [[ $1 == 1 ]] && echo "this year" || echo "last year"; } | tee /opt/ocean/input >/opt/air/input
}
start_own_nodes
build ../control/idle.c
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.11:2,127.0.0.12:2 --spares 1)
work="env -C '$PWD' ./program >/dev/null; echo \$0 reads \$(cat input)"
start -n 1 -wdir /opt/ocean sh -c "$work" ocean : -n 1 -wdir /opt/air sh -c "$work" air
drain 1
finish
must_not_harm {ocean,air}" reads this year"
