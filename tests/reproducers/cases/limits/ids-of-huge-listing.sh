# MUST NOT HARM: a rank knows the inode numbers of more staged files than ferry has room for.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1 before the freeze, with advice.
. "$CASES/forgotten-ids.bash"
stage_files() { seq 270000 | xargs touch -d @1000; }
drain_and_ask listing
((DRAIN_STATUS == 0)) || grep -q "in its prepare phase.*--same-everywhere" "$DRAINS" || fail "the refusal is late, or names no cure: $(drain_complaint)"
must_not_harm "the same" "the same"
