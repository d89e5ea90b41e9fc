# A job of root's works on a disk like /tmp. Another user has a file at the top of the spare's, and adds a second after the rank has arrived. The rank's own later file goes home during the job.
# Rule (local-files.md): MUST MOVE. Other users' entries stay, so the first node never gets those names.
AS_USER=0
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node 'chmod 1777 .'; done
on $N0 'mkdir run'
on $N1 'install -o 1234 /dev/null before'
start_job -n 1 --spares 1
rank 0 true
control || must_drain $N0
on $N1 'echo text >run.new; chown 1234 run.new; mv run.new later'
control || await 20 try_rank 0 'test -e ../later' || fail "set-up: the rank does not see the new name"
for day in 9 18; do
  rank 0 "echo $day >../day-$day"
  await 40 on $N0 "test -e day-$day" || fail "set-up: no file has gone ahead"
done
found=$(on $N0 'ls' | xargs)
end_job
[[ $found == "day-18 day-9 run" ]] || fail "the first node had \"$found\""
must_move
