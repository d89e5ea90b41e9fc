# MUST MOVE: an ordinary user's moved rank tries to make, remove and rename names in a colleague's directories, and to set the rights and times of a colleague's file that it may write.
AS_USER=1 DISK=ext4
. "$CASES/steps.bash"
script 'mkdir run'
as_root 'cd run; mkdir -p closed/sub open sticky; for d in closed open sticky; do echo grid >$d/grid; done; echo old >log; chmod 666 log; chmod 777 open; chmod 1777 sticky; chown -R 1234:1234 closed open sticky log'
rank 'cd run'
move_on
rank 'echo new >>log; echo mine >mine'
for change in 'chmod 640 log' "perl -e 'utime 1, 1, q(log) or die qq(\$!\n)'" 'touch log' 'chmod 700 open' 'mkdir -p closed/sub' 'rm -f closed/none'; do
  rank "$change 2>&1 || echo refused"
done
for d in closed open sticky; do
  rank "for change in 'test -w $d' 'touch $d/new' 'mkdir $d/made/' 'ln -s grid $d/soft' 'ln mine $d/hard' 'mv $d/grid $d/moved' 'rm -f $d/grid $d/new'; do \$change 2>&1 || echo refused; done"
done
must_come_home
