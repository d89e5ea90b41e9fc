# MUST NOT HARM: a process of the job's script writes through a mapping of a local file, which the rank reads now and then and has closed at its move.
# Rule: the rank reads what was last stored, or the drain exits 1.
. "$CASES/steps.bash"
script 'echo old >state; coproc python3 -uc "import mmap, os
page = mmap.mmap(os.open(\"state\", os.O_RDWR), 0); page[:3] = b\"old\"; print()
input(); page[:3] = b\"new\""; read <&${COPROC[0]}'
rank 'cat state'
move_on
script 'echo >&${COPROC[1]}; wait'
rank 'cat state'
must_come_home_or_stay
