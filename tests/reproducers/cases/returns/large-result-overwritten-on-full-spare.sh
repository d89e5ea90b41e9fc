# A first node is silent at the job's end, and the spare has no room for a second copy of a large result. The user overwrites it on the spare, and runs `ferry recover` when the node is back.
# Rule: as under mpirun, the first node has the job's result. In a control run nothing is overwritten.
. "$CASES/overwritten.bash"
rank 0 'yes first | head -c 30M >large'
end_beside_silent_node
control || on $N1 'echo second >run/large'
connect $N0
recover
on $N0 'grep -qx first run/large' || fail "recover exited $RECOVER_STATUS, and the result is not at home: $SAID"
ok
