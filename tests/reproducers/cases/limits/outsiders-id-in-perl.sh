# MUST NOT HARM: a Perl wrapper has an outsider's id of a semaphore, and first uses it after the drain.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build ../process/quiet.c
set_up_node() { [[ $1 != 1 ]] || ipcmk --semaphore 1 | grep -o '[0-9]*$' >id; }
unshare() { command unshare --ipc "$@"; }
start_own_nodes
start -n 2 perl -e 'system "./program"; print semop($ARGV[0], pack "s!3", 0, 1, 0) ? "raised\n" : "failed\n" if $ENV{FERRY_RANK}' "$(<id)"
drain 1
finish
must_not_harm raised
