# As steps.bash, for steps whose traces on the first node fit two histories.
. "$CASES/steps.bash"

# The script has the file open, so neither its removal nor its rename goes ahead, however long a step takes.
keep_open() { script "exec 7<$1"; }

# must_be_loud NAME TEST: the job ends with 125 and names the file, and the test holds on the first node.
must_be_loud() {
  control && must_come_home
  finish
  ((DRAIN_STATUS == 0)) || fail "set-up: the drain failed: $(drain_complaint)"
  ((JOB_STATUS == 125)) || fail "the job ended with $JOB_STATUS, and the first node has: $(on_node 1 ls)"
  grep -q "$1.* kept" "$ERR" || fail "ferry does not name $1: $(tail -1 "$ERR")"
  on_node 1 bash -ec "$2" || fail "the first node has: $(on_node 1 ls)"
  ok
}
