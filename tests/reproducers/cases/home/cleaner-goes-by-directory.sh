# Root's cleaner on the spare removes files by their ending, in one directory after another, deepest first.
# Rule: the job stops with 125 or comes to no harm. The first node's own input, which nobody has removed there, must stay.
. "$CASES/steps.bash"
script 'mkdir input; seq 400000 >input/forcing.nc'
rank 'seq 500000 >history.1; sync history.1'
move_on
control || on_node 2 find . -depth -type d -exec sh -c 'rm -f "$1"/*.nc' - {} \;
rank 'echo "day 9" >restart'
finish
on_node 1 test -e input/forcing.nc || fail "the job ended with $JOB_STATUS, and the FIRST node has lost its input"
ok
