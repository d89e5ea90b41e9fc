# See trial-colleagues-file-read.
LARGE=35M
. "$CASES/trial-colleagues-file-read.sh"
