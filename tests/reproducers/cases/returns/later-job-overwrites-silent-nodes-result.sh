# A first node is silent at the job's end, so the files get their names on the spare. A later job there writes them anew. The node comes back, and the user runs `ferry recover`.
# Rule: as under mpirun, each node has its own job's files, with their links, modes and times. In a control run there is no later job.
. "$CASES/overwritten.bash"
rank 0 'echo "day 9" >restart; echo first >result; ln result alias; chmod 640 result; touch -d @1000000000 result; echo secret >closed; chmod 200 closed'
end_beside_silent_node
seen=$(on $N1 'cd run; test result -ef alias; stat -c "%a %Y" result; stat -c %a closed; cat early restart result' | xargs)
[[ $seen == "640 1000000000 200 first day 9 first" ]] || fail "the spare has: $seen"
if ! control; then
  HOSTS=$N1 start_job -n 1
  rank 0 'for name in namelist restart early result; do echo second >$name; done'
  end_job
fi
connect $N0
recover
seen=$(on $N0 'cd run; cat namelist restart early result alias' | xargs)
[[ $RECOVER_STATUS == 0 && $seen == "settings 1 day 9 first first first" ]] ||
  fail "recover exited $RECOVER_STATUS, and the first node has \"$seen\": $SAID"
control || [[ $(on $N1 'cat run/result') == second ]] || fail "the later job's result is gone"
ok
