# A rank renames one link of a file over another file, which its first node loses with its power. After the move it writes to that file.
# That must come home, or the status must not be 0.
. "$CASES/unsynced.bash"
with_lost_power 'echo 1 >history; ln history new; echo 0 >latest' 'mv new latest' 'echo 2 >>history'
must_hold_or_fail 'history -ef latest'
