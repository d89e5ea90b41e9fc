# MUST MOVE: two independent ranks move together and make a directory and a file each. Once parted, each closes its own.
# Rule: the moves succeed, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
with_independent_ranks
rank 'echo begun >log'
drain 1 --to 127.0.0.12
for each in 0 1; do RANK=$each rank "mkdir d$each; echo $each >f$each"; done
move 0 0
for each in 0 1; do RANK=$each rank "chmod 700 d$each f$each"; done
must_come_home
