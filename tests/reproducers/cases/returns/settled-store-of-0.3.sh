# ferry 0.3.0 has named a silent node's files on the spare, the largest by a link into the store. The first node must be barred, and then get all of them.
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
! next_job_runs || fail "a new job ran on the outdated files"
must_recover
on $N0 'yes first | head -c 1500K | cmp - run/large' || fail "the large result is not at home: $SAID"
! on $N2 'ls -d .ferry-store-*' || fail "the store stays"
must_have_no_record
ok
