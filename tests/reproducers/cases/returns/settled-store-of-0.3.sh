# ferry 0.3.0 has named a silent node's files on the spare, the largest by a link into the store. The first node must get all of them before the next job begins there.
# PACK=FILE made the archive, with FERRY naming a build of 0.3.0.
. "$CASES/old-release.bash"
if [[ -n ${PACK:-} ]]; then
  HOSTS=$N0,$N2
  leave_store
  rank 0 'yes first | head -c 1500K >large'
  switch_off $N0
  end_job
  [[ $(on $N2 'stat -c %h run/large run/restart' | xargs) == "2 1" ]] || fail "set-up: $(complaint)"
  pack "$PACK"
  ok
fi
unpack settled-store-of-0.3.tar.xz
on $N2 'echo second >run/restart'
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 sh -c "cd $DISK/run; cksum *" 2>>"$ERR") || fail "the next job has failed: $(tail -1 "$ERR")"
must_recover
[[ $seen == "$(on $N0 'cd run; cksum *')" ]] || fail "a new job ran on the outdated files: $seen"
on $N0 'yes first | head -c 1500K | cmp - run/large' || fail "the large result is not at home: $SAID"
! on $N2 'ls -d .ferry-store-*' || fail "the store stays"
must_have_no_record
ok
