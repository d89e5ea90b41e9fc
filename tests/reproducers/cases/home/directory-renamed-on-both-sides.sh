# A moved rank renames a directory, and works in it. The script gives it another name, and makes a new one under the old.
# Without a move, only one of them can rename it. So the status must not be 0 if its file comes home under both names.
. "$CASES/steps.bash"
MAY_CLASH='grep -rq "day 2" .'
script 'mkdir out; echo "day 1" >out/history'
rank true
move_on
rank 'mv out done; echo "day 2" >done/history'
script '! mv out old 2>/dev/null || mkdir out'
job_ends
! on_node 1 test -e done/history -a -e old/history || fail "exit 0, but the first node has both done/history and old/history"
must_move
