# NO DRAIN: an ordinary user's program gives a file to one of the user's other groups, and asks about both, all by syscall().
# Rule: it sees that group, as under mpirun.
as_user() { setpriv --reuid nobody --regid 50 --groups 100 "$@"; }
as_user test -x "$FERRY" || skip "the user nobody cannot run ferry"
cc -D_GNU_SOURCE -x c -o give - <<<'#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
  struct stat named, held;
  struct statx extended;
  gid_t other = 0;
  const int file = creat("record", 0600);
  const long given = syscall(SYS_chown, "record", -1, 100);
  syscall(SYS_newfstatat, AT_FDCWD, "record", &named, 0);
  syscall(SYS_fstat, file, &held);
  syscall(SYS_statx, AT_FDCWD, "record", 0, STATX_GID, &extended);
  syscall(SYS_getgroups, 1, &other);
  printf("%ld %d %d %d %d\n", given, named.st_gid, held.st_gid, extended.stx_gid, other);
}' || fail "set-up: the case's program does not build"
chown -R nobody "$SCRATCH"
if control; then launcher=(mpirun.openmpi); else launcher=("$FERRY" run --local 1); fi
HOME=$PWD as_user "${launcher[@]}" --bind-to none -n 1 ./give >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "0 100 100 100 100"
