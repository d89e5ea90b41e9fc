# See trial-root-renames-in-var.
STEP='echo result >../draft; mv ../draft ../state'
. "$CASES/trial-root-renames-in-var.sh"
