# NO DRAIN: an ordinary user's static program gives a file to one of the user's other groups.
# Rule: however it is started, the job stops by name before it runs. It does run with the option, or for a user with one group.
control && ok
as_user() { setpriv --reuid nobody --regid 50 --groups "${OTHERS:-100}" "$@"; }
as_user test -x "$FERRY" || skip "the user nobody cannot run ferry"
cc -static -x c -o give - <<<'#include <fcntl.h>
#include <unistd.h>
int main(void) { fchown(creat("record", 0600), -1, 100); }' && cc -D_GNU_SOURCE -o start "$CASES/start_by.c" || fail "set-up: the case's program does not build"
printf '#! %s/give word\n' "$PWD" >script
chmod +x script
chown -R nobody "$SCRATCH"
run() { rm -f record; HOME=$PWD PATH=$PATH:$PWD as_user "$FERRY" run --local 1 --bind-to none -n 1 "$@" >"$OUT" 2>"$ERR"; JOB_STATUS=$?; }
stops() {
  run "$@"
  ((JOB_STATUS == 125)) && [[ ! -e record ]] && grep -q "static program.*--accept static-groups" "$ERR" || fail "$*: exit $JOB_STATUS: $(complaint)"
}
for first in ./give give ./script; do stops $first; done
for later in ./give 'env give' ./script './start '{fexecve,execveat,syscall,posix_spawn}' ./give'; do stops sh -c "$later 2>/dev/null; : >record"; done
run --accept static-groups sh -c ./give
[[ $JOB_STATUS == 0 && -e record ]] || fail "it did not run with the option: $(complaint)"
OTHERS=50 run sh -c ./give
[[ $JOB_STATUS == 0 && -e record ]] || fail "it did not run for a user with one group: $(complaint)"
cp give true
run sh -ec 'env true; ldd /bin/sh >/dev/null; /sbin/ldconfig -p >/dev/null; echo ran'
must_be_right ran
