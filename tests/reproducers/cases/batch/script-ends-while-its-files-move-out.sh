# NO DRAIN: on a site with a Prolog, a script ends with 0 just as `ferry sbatch` moves a node's local files out. Every later job of the user's on that node is refused with 125.
# Rule: the next job completes, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: the job of carry_files() dies with the script, and leaves its store on record as the newer copy.
# SECONDS: 240
. "$CASES/site.inc"
