# MUST MOVE: two independent ranks move apart. Each renames its restart file to a backup, and copies it back with its time.
# The script then writes the restart files in place. Nobody makes a hard link.
# Rule: the moves succeed, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
with_independent_ranks
for each in 0 1; do RANK=$each rank "echo 'day 1' >restart$each"; done
move 0 0
move 1 2
for each in 0 1; do RANK=$each rank "mv restart$each backup$each; cp -p backup$each restart$each"; done
job_ends
script 'echo "day 2" | tee restart0 restart1'
must_come_home
