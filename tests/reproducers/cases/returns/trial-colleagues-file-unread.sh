# See trial-colleagues-file-read.
FIRST_USE=true
. "$CASES/trial-colleagues-file-read.sh"
