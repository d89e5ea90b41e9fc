# MUST MOVE: two independent ranks each link a backup of the restart file. Once parted, each makes its backup a copy of its own.
# The script then writes the restart files in place.
# Rule: the moves succeed, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
with_independent_ranks
for each in 0 1; do RANK=$each rank "echo 'day 1' >restart$each"; done
drain 1 --to 127.0.0.12
for each in 0 1; do RANK=$each rank "ln restart$each backup$each"; done
move 0 0
for each in 0 1; do RANK=$each rank "rm backup$each; cp -p restart$each backup$each"; done
job_ends
script 'echo "day 2" | tee restart0 restart1'
must_come_home
