# Generated sequences, in which the node with the copy loses power. generated.sh has the rule.
SEED=20
. "$CASES/generated.sh"
