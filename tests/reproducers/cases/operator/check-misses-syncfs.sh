# As check-misses-forbidden-call, for syncfs.
CALL=syncfs
. "$CASES/check-misses-forbidden-call.sh"
