# A drained first node is replaced, and its disk goes. It had the results of an earlier job, and the new machine has other ones under that name.
# Rule (patching.md): the old node's files go to its successor, so both versions are there after the job. In a control run the names differ.
. "$CASES/disks.bash"
make_site 3
HOSTS=$N0,$N1
on $N0 'mkdir run; echo "tile of the old node" >run/spin-up.nc'
on $N2 "mkdir run; echo 'tile of the new node' >run/spin-up.nc$(control && echo .2)"
start_job -n 1 --spares 1
rank 0 'cat spin-up.nc >/dev/null'
must_drain $N0
switch_off $N0
ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
rank 0 'grep -q "old node" spin-up.nc; echo done >result'
end_job
on $N2 'grep -rq "old node" .' || on $N1 'grep -rq "old node" .' ||
  fail "status $JOB_STATUS, and no node has the old one's spin-up.nc: $(last_said)"
on $N2 'grep -rq "new node" .' || fail "the successor's own file is gone"
ok
