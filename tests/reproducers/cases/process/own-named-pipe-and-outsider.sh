# MUST MOVE: a rank has both ends of a named pipe, and a process outside the job has it open too.
# Rule: a drain is refused by name until the outsider has closed it. The reader gets what both have written.
build quiet.c
. "$CASES/own_disks.bash"
start -n 1 bash -ec 'mkfifo disk/pipe; cat disk/pipe & exec 3>disk/pipe; ./program; echo rank >&3; exec 3>&-; wait'
on_node 0 bash -c 'exec 3>pipe; : >../opened; until [ -e ../write ]; do sleep 0.05; done; echo outsider >&3' &
outsider=$!
await 20 test -e opened || fail "set-up: the outsider did not open the pipe"
drain 0
control || grep -q 'named pipe .* as has process' "$DRAINS" || fail "no refusal names the outsider: $(drain_complaint)"
touch write
wait $outsider
DRAIN_STATUS=0
drain 0
finish
must_move outsider rank
