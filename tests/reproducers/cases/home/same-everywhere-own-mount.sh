# MUST MOVE: a moved rank empties `--same-everywhere` input that is a mount of its own, and moves on.
# Rule: the rank sees it empty, and the spare has all of it again, with nothing of ferry's.
. "$CASES/steps.bash"
input=${INPUT:-$PWD/disk/input}
mkdir -p "$input"
for node in 0 1 2; do
  on_node $node bash -ec "mkdir -p '$input'; mount -t tmpfs -o mode=755 input '$input'; cd '$input'
    mkdir grids; echo forcing >forcing.nc; echo grid >grids/fine; chown -R $OWNER ."
done
(cd "$input"; mkdir grids; touch forcing.nc grids/fine; chown -R $OWNER .)
RUN_OPTIONS+=(--same-everywhere "$input")
rank true
move_on
rank "rm -r '$input'/*; ls -A '$input'"
move_on
job_ends
is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
left=$(on_node 2 bash -c "cd '$input'; echo \$(ls -A; cat forcing.nc grids/fine)")
[[ $left == "forcing.nc grids forcing grid" ]] || fail "the spare's input is now [$left]"
must_move
