# MUST MOVE: an ordinary user's moved rank tries to change the rights, times, size and attributes of a colleague's file that it may only read. Then it does the same to its own copy.
need setfattr
AS_USER=1 DISK=ext4
. "$CASES/steps.bash"
script 'mkdir run'
as_root 'cd run; echo grid >grid; chown 1234:1234 grid'
rank 'cd run'
move_on
rank 'cp grid mine'
for file in grid mine; do
  for change in 'chmod 640' touch 'touch -d 2001-01-01' 'setfattr -n user.checked -v yes' 'test -w' "perl -e 'truncate \$ARGV[0], 2 or die qq(\$!\n)'"; do
    rank "$change $file 2>&1 || echo refused"
  done
done
must_come_home
