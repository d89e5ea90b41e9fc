# A rank removes a colleague's file, and its first node loses that with its power.
# That must come home, or the status must not be 0.
AS_USER=0
. "$CASES/unsynced.bash"
with_lost_power 'mkdir team; echo 1 >team/table; chown -R 1234:1234 team; chmod -R a+w team' 'rm team/table' true
must_hold_or_fail '! -e team/table'
