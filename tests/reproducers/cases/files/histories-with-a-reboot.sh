# Random histories in which the first node loses power between two of the script's steps. histories.sh has the rule.
# SECONDS: 300
export SEED=${SEED:-3} REBOOT=1
. "$CASES/histories.sh"
