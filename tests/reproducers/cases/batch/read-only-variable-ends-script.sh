# NO DRAIN: a script with `set -e` has a read-only variable called `name` (or `file`), and then changes its PATH. Under `ferry sbatch` it ends there with 1, and without a word.
# Rule: it completes, as under sbatch, which is the control run.
# Cause: _ferry_mend_path in packaging/script/bash-env assigns to `name` and `file`, with its standard error closed.
. "$CASES/site.inc"
