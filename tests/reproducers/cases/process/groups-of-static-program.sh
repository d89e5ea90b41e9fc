# NO DRAIN: an ordinary user's static program gives a file to one of the user's other groups.
# Rule: as docs/limits.md says, that fails with EINVAL and leaves the file alone. Under mpirun it succeeds.
as_user() { setpriv --reuid nobody --regid 50 --groups 100 "$@"; }
as_user test -x "$FERRY" || skip "the user nobody cannot run ferry"
cc -static -x c -o give - <<<'#include <unistd.h>
#include <stdio.h>
int main(void) { printf(chown("record", -1, 100) == 0 ? "given\n" : "%m\n"); }' || fail "set-up: the case's program does not build"
chown -R nobody "$SCRATCH"
if control; then launcher=(mpirun.openmpi); else launcher=("$FERRY" run --local 1); fi
HOME=$PWD as_user "${launcher[@]}" --bind-to none -n 1 sh -c ': >record; ./give; stat -c %g record' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
control && must_be_right 100 given
must_be_right 50 "Invalid argument"
