# A rank's first node loses its write to a file. After the move the rank removes that file's directory.
# That must come home, or the status must not be 0.
. "$CASES/unsynced.bash"
with_lost_power 'mkdir old; echo 1 >old/restart' 'echo 2 >>old/restart' 'rm -r old'
must_hold_or_fail '! -e old'
