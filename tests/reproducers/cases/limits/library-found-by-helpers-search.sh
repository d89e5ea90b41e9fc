# MUST NOT HARM: a helper has loaded a local library by a search, and ended. The spare has another version.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
HOW=helper
. "$CASES/library-found-by-search.sh"
