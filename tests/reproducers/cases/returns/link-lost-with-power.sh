# A rank makes a hard link, which its first node loses with its power. After the move it writes to that file.
# That must come home, or the status must not be 0.
. "$CASES/unsynced.bash"
with_lost_power 'echo 1 >history' 'ln history latest' 'echo 2 >>history'
must_hold_or_fail 'history -ef latest'
