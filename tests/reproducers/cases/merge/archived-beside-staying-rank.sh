# MUST MOVE: a moved rank archives the output directory and makes it anew. A rank that has stayed then writes its next day there.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
with_independent_ranks
RANK=0 rank 'mkdir out; echo "rank 0, day 1" >out/0; sync -f .'
rank 'echo "rank 1, day 1" >out/1'
move 1 2
rank 'mv out day1; mkdir out; echo "rank 1, day 2" >out/1'
RANK=0 rank 'echo "rank 0, day 2" >out/0'
must_come_home
