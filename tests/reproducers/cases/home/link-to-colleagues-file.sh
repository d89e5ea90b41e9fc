# MUST MOVE: an ordinary user's moved rank tries to link a colleague's file, which it may only read. The kernel forbids that at home.
[[ $(</proc/sys/fs/protected_hardlinks) == 1 ]] || skip "needs fs.protected_hardlinks"
AS_USER=1
. "$CASES/steps.bash"
script 'mkdir run'
as_root 'cd run; echo grid >grid; chown 1234:1234 grid'
rank 'cd run'
move_on
rank 'ln grid saved 2>&1 || echo refused'
must_come_home
