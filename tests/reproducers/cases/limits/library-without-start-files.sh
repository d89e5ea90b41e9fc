# MUST NOT HARM: as library-that-came-with-another, but both libraries are linked without the C library's start files.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
LINK_OPTION=-nostartfiles
. "$CASES/library-that-came-with-another.sh"
