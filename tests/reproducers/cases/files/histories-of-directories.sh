# Random histories in which each of the model's names is a directory. histories.sh has the rule.
# SECONDS: 300
export SEED=${SEED:-2} AS_DIRECTORIES=1
. "$CASES/histories.sh"
