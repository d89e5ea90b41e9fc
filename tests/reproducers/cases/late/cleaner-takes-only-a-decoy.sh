# MUST MOVE: a rank is drained while it writes out.tmp, and then renames that. Root's cleaner on the spare removes *.tmp, of which the job has none.
# Rule (limits.md): cleaner-takes-decoy-and-another leaves the same traces, so the job ends with 125. `ferry recover` brings its files home, and exits 1 once.
AS_USER=1
. "$CASES/decoy.bash"
rank 'echo "day 1" >out.tmp'
move_on
rank 'echo "day 2" >>out.tmp; mv out.tmp out.nc; sync out.nc'
control || on_node 2 find . -type f -name '*.tmp' -print -delete
must_be_recovered 'grep -q "day 2" out.nc; test ! -e out.tmp'
