# MUST MOVE: a mapping takes the place of two during the pre-copy, and is divided by madvise. Later it is one again, and mremap grows it.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/mremap-of-replaced-mappings.sh"
