# MUST MOVE: an ordinary user's moved rank tries to link a colleague's file, which it may only read. The kernel forbids that.
# Rule (limits.md): after the move the link succeeds, and comes home as a file of the user's. The colleague's file is as it was. In a control run it fails.
[[ $(</proc/sys/fs/protected_hardlinks) == 1 ]] || skip "needs fs.protected_hardlinks"
AS_USER=1
. "$CASES/steps.bash"
script 'mkdir run'
as_root 'cd run; echo grid >grid; chown 1234:1234 grid'
rank 'cd run'
move_on
rank 'ln grid saved 2>/dev/null; true'
control && must_come_home
finish
found=$(on_node 1 stat -c '%n %u %h %s' run/grid run/saved | xargs)
[[ "$JOB_STATUS $DRAIN_STATUS $found" == "0 0 run/grid 1234 1 5 run/saved 65534 1 5" ]] || fail "the job ended with $JOB_STATUS, and the first node has $found"
ok
