# MUST MOVE: the script follows the log of a moved rank, which also writes each step into a new directory and removes the last.
# Rule (early-copies.md): the log grows in its own inode, and the first node has only the latest directory. The return adds nothing twice.
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'exec 5>>log; echo one >&5'
script 'exec 6<log'
move_on
rank 'echo two >&5; mkdir -m 750 1; echo 1 >1/field'
script_sees log two
script_sees 1/field 1
script 'cat <&6; stat -c %a 1'
rank 'mkdir 2; echo 2 >2/field; rm -r 1'
script_sees 2/field 2
script_awaits 'test ! -e 1'
rank 'echo three >&5; chmod 700 2; mv 2 last'
job_ends
script 'cat <&6'
must_come_home
