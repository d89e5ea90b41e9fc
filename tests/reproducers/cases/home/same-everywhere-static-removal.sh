# MUST MOVE: a static program of a moved rank removes a file of its `--same-everywhere` input.
# Rule: after the job, the spare has its input.
. "$CASES/steps.bash"
echo 'int unlink(char*); int main(void) { return unlink("input/forcing.nc"); }' | cc -static -xc -o remover - ||
  fail "set-up: no static program"
same_everywhere input
rank true
move_on
rank ../remover
job_ends
on_node 2 test -e input/forcing.nc || fail "the spare has lost its input"
must_move
