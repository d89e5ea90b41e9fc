# MUST MOVE: the rank reserves the room for its checkpoint, and fills only a part. The script copies it away while the job runs.
# Rule (early-copies.md): each version is on the first node some seconds after it was finished, with its reserved space.
AS_USER=1 DISK=ext4
. "$CASES/steps.bash"
. "$CASES/early.bash"
rank 'echo "day 9" >restart'
move_on
rank 'fallocate -l 4M draft; printf "\nday 18\n" | dd of=draft bs=1M seek=1 conv=notrunc status=none; mv draft restart'
script_sees restart 'day 18'
script '(($(stat -c %b restart) >= 8192))'
must_come_home
