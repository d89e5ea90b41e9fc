# MUST NOT HARM: as users-mapping-relinked, but the new name is in another directory.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
NEW_NAME=renamed
. "$CASES/users-mapping-relinked.sh"
