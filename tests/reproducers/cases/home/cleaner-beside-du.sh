# Root lists files on the spare by their ending, and removes them one by one. A `du` runs meanwhile.
# Rule: the job stops with 125 or comes to no harm. The first node's own input, which nobody has removed there, must stay.
. "$CASES/steps.bash"
script 'mkdir input; seq 400000 >input/forcing.nc'
rank 'seq 500000 >history.1; sync history.1'
move_on
control || on_node 2 bash -c 'for file in $(find . -type f -name "*.nc" | sort -r); do rm "$file"; du -s .; done'
rank 'echo "day 9" >restart'
finish
on_node 1 test -e input/forcing.nc || fail "the job ended with $JOB_STATUS, and the FIRST node has lost its input"
ok
