# As peaks-of-two-jobs, but each agent of the spare has a limit of its own, of 800 MiB, below the common one.
# Rule: one rank moves at most, and no job ends.
OWN_LIMIT=800
. "$CASES/peaks-of-two-jobs.sh"
