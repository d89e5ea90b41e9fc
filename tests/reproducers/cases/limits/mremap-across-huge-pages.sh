# MUST MOVE: during the pre-copy a heap gets a new part above one with huge pages. Later all has them, and mremap grows it.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/mremap-of-replaced-mappings.sh"
