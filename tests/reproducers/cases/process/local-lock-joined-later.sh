# MUST NOT HARM: as local-lock-joined, but the locks are free during the drain.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
WHEN=later
. "$CASES/local-lock-joined.sh"
