# MUST MOVE: two independent ranks each copy a restart file with its time. Once parted, each makes its backup a hard link instead, and moves again.
# Rule: the moves succeed, the job ends with 0, and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
with_independent_ranks
both() { for each in 0 1; do RANK=$each rank "${1//@/$each}"; done; }
both "echo 'day 1' >restart@"
drain 1 --to 127.0.0.12
control || "$FERRY" undrain 127.0.0.11
both "${BEFORE:-cp -p restart@ backup@}"
move 0 0
both "${AFTER:-ln -f restart@ backup@}"
move 0 1
move 1 0
must_come_home
