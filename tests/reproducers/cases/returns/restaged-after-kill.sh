# A moved rank uses its input up, and the job is killed. The user stages it again for the next run, and then runs `ferry recover`.
# Rule: the new input keeps its name, with or without times of birth. What was not staged again is removed.
# A prolog leaves the same traces, so `ferry recover` names both files and exits 1, once. A control run has no drain.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; cd run; echo forcing >forcing; echo grid >grid; echo used >used'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
control || must_drain $N0
exec 7<"$(path_on $N0 run/forcing)" 8<"$(path_on $N0 run/grid)"
rank 0 'rm forcing grid used; echo result >result; sync -f .'
if control; then end_job; else kill_job; fi
exec 7<&- 8<&-
[[ -z ${MKFS:-} ]] || sleep 1  # such a disk has only whole seconds
on $N0 'cd run; rm -f forcing; echo forcing >forcing; echo grid >grid'
control || { ! recover && [[ $SAID == *run/forcing* && $SAID == *run/grid* ]]; } || fail "recover exited $RECOVER_STATUS: $SAID"
recover || fail "the second recover exited $RECOVER_STATUS: $SAID"
names=$(on $N0 'ls run' | xargs)
[[ $names == "forcing grid result" ]] || fail "recover exited 0, and the first node has: $names"
ok
