# On the first spare, /scratch is a symbolic link to another disk. The rank is drained to it, and then on to a spare that is like its first node.
# Rule: MUST MOVE. In a control run that spare has no link.
AS_USER=1
. "$CASES/machines.bash"
make_machines 3
for node in $N0 $N2 $(control && echo $N1); do inside $node mount -t tmpfs own /scratch; done
control || inside $N1 sh -ec 'rmdir /scratch; mkdir -p /big/scratch; chmod 1777 /big/scratch; ln -s big/scratch /scratch'
on $N0 'mkdir /scratch/run'
WORK=/scratch/run start_job -n 1 --spares 2 "${SHARED[@]}"
rank 0 'echo "day 9" >log'
must_drain $N0 --to $N1
ferry drain $N1 --to $N2 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 'cat log'
end_job
must_move "day 9"
