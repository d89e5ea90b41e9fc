# MUST MOVE: an ordinary user's moved rank links a colleague's file, which it may only read. The kernel forbids that at home.
# Rule (limits.md): the link succeeds, and comes home as a file of the user's. The colleague's file is as it was. A control run has no drain, and makes no link.
[[ $(</proc/sys/fs/protected_hardlinks) == 1 ]] || skip "needs fs.protected_hardlinks"
AS_USER=1
. "$CASES/steps.bash"
script 'mkdir run'
as_root 'cd run; echo grid >grid; chown 1234:1234 grid'
state() { on_node 1 sh -c "stat -c '%i %h %u %g %a %Y' run/grid; cat run/grid"; }
before=$(state)
rank 'cd run'
move_on
rank 'ln grid saved 2>/dev/null; true'
! control || must_come_home
job_ends
[[ $(state) == "$before" ]] || fail "the colleague's file has changed: $(state)"
found=$(on_node 1 sh -c 'stat -c "%h %u" run/saved; cat run/saved; ls -A run' | xargs)
[[ $found == "1 65534 grid grid saved" ]] || fail "the first node has \"$found\""
must_move
