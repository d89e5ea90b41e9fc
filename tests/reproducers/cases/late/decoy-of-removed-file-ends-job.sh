# MUST MOVE: a moved rank removes work.tmp. Root's cleaner on the spare removes *.tmp, of which the job has none.
# Rule: no file of the job was touched, so it ends with 0 and its files come home.
. "$CASES/steps.bash"
rank 'echo "day 1" >work.tmp'
move_on
rank 'rm work.tmp; echo result >out.nc'
on_node 2 find . -type f -name '*.tmp' -delete
must_come_home
