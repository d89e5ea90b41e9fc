# See trial-root-renames-in-var.
STEP='echo result >../results/file'
. "$CASES/trial-root-renames-in-var.sh"
