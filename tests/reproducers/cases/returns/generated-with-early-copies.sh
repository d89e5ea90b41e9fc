# Generated sequences, in which the script works on early copies of the rank's files. generated.sh has the rule.
SEED=13 AWAITS_COPIES=1
. "$CASES/generated.sh"
