# Generated sequences, in which the first node is silent at the job's end. generated.sh has the rule.
SEED=22
. "$CASES/generated.sh"
