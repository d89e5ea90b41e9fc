# MUST MOVE: a rank is drained while it writes out.tmp, and then renames that. Root's cleaner on the spare removes *.tmp, of which the job has none.
# Rule: no file of the job was touched, so it ends with 0 and its files come home.
AS_USER=1
. "$CASES/steps.bash"
rank 'echo "day 1" >out.tmp'
move_on
rank 'echo "day 2" >>out.tmp; mv out.tmp out.nc; sync out.nc'
on_node 2 find . -type f -name '*.tmp' -print -delete
must_come_home
