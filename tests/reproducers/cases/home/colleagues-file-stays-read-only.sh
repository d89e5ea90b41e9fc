# MUST MOVE: after each of two moves, an ordinary user's rank tries to write a colleague's file that it may only read, and then copies it. It may write another by its group.
# At last it removes the first, and writes a new file of its own, which may get the same inode.
AS_USER=1 DISK=ext4
. "$CASES/steps.bash"
script 'mkdir run'
as_root 'cd run; echo grid >grid; echo log >log; chown 1234:1234 grid; chown 1234:100 log; chmod 664 grid log'
rank 'cd run'
for copy in first second; do
  move_on
  rank "(echo mine >grid) 2>/dev/null || echo refused; echo more | tee -a grid 2>/dev/null; cp grid $copy; echo more >>$copy; : >>log"
done
rank 'rm -f grid; cp -p first grid; echo mine >>grid; cat grid'
must_come_home
