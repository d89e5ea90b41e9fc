# A store of release 0.2 has neither "ids" nor "mount". After one move or two, `ferry recover` must bring it home whole.
. "$CASES/site.bash"
make_site 3
for last in $N1 $N2; do
  on $N0 'rm -rf run; mkdir -p run/old; cd run; for name in restart scrap input old/file; do echo $name >$name; done'
  start_job -n 1 --spares 2 --rejoin manual
  rank 0 true
  must_drain $N0 --to $N1
  rank 0 'echo "day 9" >restart; rm scrap; mv old new; ln input linked; sync -f .'
  [[ $last == "$N1" ]] || must_drain $N1 --to $N2
  kill_job
  control || on $last 'for store in .ferry-store-*/; do rm $store/ids $store/mount; done' || fail "set-up: no store"
  recover
  found=$(on $N0 'cd run; test input -ef linked; grep -r . | sort | xargs')
  [[ $RECOVER_STATUS == 0 && $found == "input:input linked:input new/file:old/file restart:day 9" ]] ||
    fail "recover exited $RECOVER_STATUS with $found"
done
ok
