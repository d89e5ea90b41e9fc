# MUST MOVE: during the pre-copy an array with huge pages becomes a part of a larger mapping. Later all has them, and mremap grows it.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/mremap-of-replaced-mappings.sh"
