# MUST MOVE: two ranks leave files of one name in $FERRY_SCRATCH, and one of them has moved to a node with a temporary directory of its own.
# Rule: both files end up in the first nodes' temporary directories, and ferry says where.
set_up_node() { mkdir "$SCRATCH/tmp$1"; mount --bind "$SCRATCH/tmp$1" "$TMPDIR"; }
start_own_nodes
start -n 2 sh -c 'mkdir $FERRY_SCRATCH/run; echo $FERRY_RANK >$FERRY_SCRATCH/run/result; [ $FERRY_RANK = 0 ] || touch ready; until [ -e stop ]; do sleep 0.05; done; echo done'
drain 1
finish
for rank in 0 1; do
  directory=$(sed -n "s,^ferry: rank $rank .*FERRY_SCRATCH; they are now in $TMPDIR/,,p" "$ERR")
  [[ $(cat "$SCRATCH/tmp$rank/$directory/run/result") == "$rank" ]] || fail "the file of rank $rank is not at home: $(complaint)"
done
must_move done done
