# Root's cleaner on the spare removes large files, as `find -size +1M -delete` does, and so takes input from a moved group's store.
# Rule: the job stops with 125 or comes to no harm. The first node's own input, which nobody has removed there, must stay.
AS_USER=1
. "$CASES/steps.bash"
script 'mkdir input; seq 400000 >input/forcing.nc'
rank 'seq 500000 >history.1; sync history.1'
move_on
control || on_node 2 find . -type f -size +1M -delete
rank 'echo "day 9" >restart'
finish
left=$(on_node 1 ls input/forcing.nc history.1 2>/dev/null | wc -l)
((left == 2)) || fail "the job ended with $JOB_STATUS, and the FIRST node has $left of its input and synced output: $(on_node 1 find . -type f)"
ok
