# ferry 0.3.0 has kept a copy, for which the first node's disk has no receipt. What the user removes there must stay away, a new disk must get all back, and --drop-copies must leave nothing.
# PACK=FILE made the archive, with FERRY naming a build of 0.3.0.
. "$CASES/old-release.bash"
if [[ -n ${PACK:-} ]]; then
  HOSTS=$N0,$N2
  on $N0 'mkdir run; echo "day 0" >run/restart; echo input >run/input'
  start_job -n 1 --spares 1 --rejoin manual
  rank 0 true
  must_drain $N0 --deadline 120
  rank 0 'echo "day 18" >restart; echo 42 >result'
  end_job
  grep -q 'keeps a copy' "$ERR" || fail "set-up: no copy is kept"
  pack "$PACK"
  ok
fi
unpack kept-copy-of-0.3.tar.xz
on $N0 'rm run/result'
must_recover
on $N0 'test ! -e run/result' || fail "a file that the user had removed is back: $SAID"
kill_nodes $N0
unmount_disk $N0 && make_disk "$SCRATCH/disk-$N0" && mount_disk $N0
must_recover
must_recover --drop-copies
files=$(on $N0 'grep -ar . | sort | xargs')
[[ $files == "run/input:input run/restart:day 18 run/result:42" ]] || fail "the first node has $files"
[[ -z $(on $N2 'ls -A') ]] || fail "the store stays"
must_have_no_record
ok
