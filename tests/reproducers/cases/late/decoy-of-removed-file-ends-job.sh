# MUST MOVE: a moved rank removes work.tmp. Root's cleaner on the spare removes *.tmp, of which the job has none.
# Rule (limits.md): the cleaner may have taken that file, so the job ends with 125. `ferry recover` brings the result home, sets the file aside, and exits 1 once.
. "$CASES/decoy.bash"
rank 'echo "day 1" >work.tmp'
move_on
rank 'rm work.tmp; echo result >out.nc'
control || on_node 2 find . -type f -name '*.tmp' -delete
must_be_recovered 'grep -q result out.nc; test ! -e work.tmp; grep -q "day 1" work.tmp.before-ferry-*'
