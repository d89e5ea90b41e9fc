# NO DRAIN: TMPDIR is a group's scratch directory, and a member gives the owner's directory the name of a rank's.
# Rule: an agent that starts does not remove what is in it, which that member could not do himself.
. "$CASES/others.bash"
chown :65533 $PUBLIC
chmod 2775 $PUBLIC
mkdir -m 700 $PUBLIC/results
echo precious >$PUBLIC/results/file
control || "${STRANGER[@]}" mv $PUBLIC/results $PUBLIC/ferry-scratch-0123456789abcdef || fail "set-up: no rename"
TMPDIR=$PUBLIC "$FERRY" run --bind-to none -n 1 true
[[ $(cat $PUBLIC/*/file) == precious ]] || fail "the agent has removed the owner's files"
ok
