# A job whose drained first node has rebooted is ended by `ferry stop`, and the caller then reads its restart file there.
# Rule (ferry-stop(1)): status 0 means that the job is gone. In a control run the first node keeps its agent, and the command waits for the files.
. "$CASES/store.bash"
make_site 2
leave_store
rank 0 'head -c 4M /dev/urandom >history'
control || kill_nodes $N0
slow_link $N1 8mbit
ferry stop && [[ $(at_home) != "day 18" ]] && fail "stop exited 0 with \"$(at_home)\" at home"
ok
