# MUST MOVE: a part of a mapping loses its advice during the pre-copy. Later it is one again, and mremap grows it.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/mremap-of-replaced-mappings.sh"
