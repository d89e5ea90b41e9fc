# ferry 0.4.0 has left the store, the seal, the early copies with their list and the records of a killed job. The script has kept one copy by a link.
# They must bar the first node, and then come home whole, with no conflict. PACK=FILE made the archive, with FERRY naming a build of 0.4.0.
. "$CASES/old-release.bash"
if [[ -n ${PACK:-} ]]; then
  HOSTS=$N0,$N2
  leave_store
  rank 0 'mkdir step; for name in step/field log scrap ready latest; do echo 1 >$name; done'
  await 40 on $N0 'test -e run/latest' || fail "set-up: no early copies"
  sleep 2
  on $N0 'ln run/latest run/kept; sync -f .'
  switch_off $N0
  rank 0 'echo "day 27" >restart; echo 2 >>log; echo 2 >draft; mv draft latest; rm scrap; mv step last; sync -f .'
  sleep 2
  kill_job
  pack "$PACK"
  ok
fi
unpack early-copies-of-0.4.tar.xz
on $N0 'ls .ferry-store-early-* .ferry-store-seal-*' >/dev/null || fail "set-up: the archive lacks the list or the seal"
! next_job_runs || fail "a new job ran on the outdated files"
recover || fail "recover exited $RECOVER_STATUS: $SAID"
files=$(on $N0 'grep -r . | sort | xargs')
[[ $files == "run/kept:1 run/last/field:1 run/latest:2 run/log:1 run/log:2 run/ready:1 run/restart:day 27" ]] || fail "the first node has $files"
[[ $(on $N0 'ls -A . run' | xargs) == ".: run run: kept last latest log ready restart" ]] || fail "the first node has $(on $N0 'ls -A . run' | xargs)"
[[ -z $(on $N2 'ls -A') ]] || fail "the store stays"
must_have_no_record
ok
