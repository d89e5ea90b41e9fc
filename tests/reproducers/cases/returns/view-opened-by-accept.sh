# MUST MOVE: as view-is-closed, with `--accept local-files`.
# Rule (accept.md): each write succeeds, and stays on the spare.
MORE="--accept local-files" LEFT="result result result"
. "$CASES/view-is-closed.sh"
