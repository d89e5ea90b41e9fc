# MUST MOVE: a moved rank removes an empty directory that root has made, makes it anew, and writes its result there.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
AS_USER=1
. "$CASES/steps.bash"
as_root 'mkdir out'
rank 'echo begun >log'
move_on
rank 'rm -rf out; mkdir out; echo result >out/result; sync -f .'
job_ends
if ! on_node 1 test -e out/result; then
  on_node 1 chown $OWNER out
  "$FERRY" recover >"$SCRATCH/recover.log" 2>&1
  code=$?
  on_node 1 test -e out/result || fail "status 0 without the result at home; after a chown there, recover exits $code and does not bring it"
fi
must_come_home
