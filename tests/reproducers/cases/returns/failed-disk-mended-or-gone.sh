# A node's disk takes an error just after the rank has written its output. The node is drained, and the job ends.
# The output must get its name: at home once the disk is mended, or on the spare after `ferry recover --gone`.
. "$CASES/site.bash"
MOUNT=,errors=remount-ro
make_site 2
for place in $N0 $N1; do
  on $N0 'rm -rf run; mkdir run; sync -f .'
  start_job -n 1 --spares 1 --rejoin manual
  rank 0 'echo "nine days" >history'
  control || break_disk $N0
  must_drain $N0
  end_job
  control && ok
  grep -q 'ferry recover' "$ERR" || fail "status $JOB_STATUS, and no word on the disk"
  kill_nodes $N0
  if [[ $place == "$N0" ]]; then
    unmount_disk $N0
    mount_disk $N0
    recover
  else
    cut_off $N0
    recover --gone $N0
  fi || fail "recover exited $RECOVER_STATUS: $SAID"
  [[ $(on $place 'cat run/history') == "nine days" ]] || fail "$place lacks the output: $SAID"
  ! on $N1 'ls -d .ferry-store-*' || fail "the store is left"
done
ok
