# A rank archives a colleague's directory and makes it anew, and its first node loses that with its power.
# The new directory must not come home as the colleague's, or the status must not be 0.
AS_USER=0
. "$CASES/unsynced.bash"
with_lost_power 'mkdir team; echo 1 >team/table; chown -R 1234:1234 team' 'mv team old; mkdir team' true
must_hold_or_fail '-O team -a ! -O old -a -s old/table -a ! -e team/table'
