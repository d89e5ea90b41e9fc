# A moved rank renames the file that has a decoy. Root's cleaner on the spare then takes that decoy, and a smaller file with the same ending.
# Rule: the job stops with 125 or comes to no harm. The first node's own file, which nobody has removed there, must stay.
. "$CASES/steps.bash"
rank 'seq 99 >out.tmp; echo 1 >input.tmp; ln input.tmp backup'
move_on
rank 'mv out.tmp out.nc'
control || on_node 2 find . -type f -name '*.tmp' -delete
finish
on_node 1 test -e input.tmp || fail "the job ended with $JOB_STATUS, and the FIRST node has lost its input"
ok
