# MUST MOVE: on each node, a rank links and copies its `--same-everywhere` input, whose directory it has renamed.
# Rule: at home the links lead to that node's input, and the copies do not.
. "$CASES/steps.bash"
same_everywhere case/input
for node in 0 1 2; do on_node $node touch -d 2001-02-03 case/input/forcing.nc; done
touch -d 2001-02-03 disk/case/input/forcing.nc
rank true
move_on
rank 'mv case running'
for run in 1 2 3; do
  rank "cp -al running/input links$run; cp -a running/input copies$run; cat links*/*"
  move_on
done
must_come_home
