# Generated sequences, in which the first node's disk is unmounted. generated.sh has the rule.
SEED=10
. "$CASES/generated.sh"
