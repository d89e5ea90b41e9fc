# MUST MOVE: stand-in nodes share their System V objects. The rank has an outsider's id, and first uses it after the drain.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build ../process/quiet.c
id=$(ipcmk --semaphore 1 | grep -o '[0-9]*$')
start -n 2 perl -e 'system "./program"; print semop($ARGV[0], pack "s!3", 0, 1, 0) ? "raised\n" : "failed\n"' "$id"
drain 1
finish
must_move raised raised
