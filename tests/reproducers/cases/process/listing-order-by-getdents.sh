# MUST MOVE: a rank has listed a directory on ext4 by getdents, or has begun as a static program.
# Rule: a drain is refused by name, and the rank moves with that name. To list /proc, or to run ldconfig, bars nothing.
build quiet.c
source='#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  char names[4096];
  const int all = open(words[2], O_RDONLY | O_CLOEXEC);
  *words[1] == *"syscall" ? syscall(SYS_getdents64, all, names, sizeof names) : getdents64(all, names, sizeof names);
  return execv(words[3], words + 3);
}'
cc -D_GNU_SOURCE -x c -o list - <<<"$source" && cc -D_GNU_SOURCE -static -x c -o static - <<<"$source" || fail "set-up: the case's program does not build"
. "$CASES/ext4_disks.bash"
start -n 1 sh -c 'mkdir disk/members; seq -f disk/members/%g 50 | xargs touch; /sbin/ldconfig -p >/dev/null; ./list syscall /proc/self ./program'
drain 0 || fail "a rank that knows no such order was refused: $(drain_complaint)"
finish
for lister in 'list syscall' 'list getdents64' 'static syscall'; do
  rm ready stop
  start -n 1 ./$lister disk/members ./program
  : >"$DRAINS"
  drain 0
  control || { ((DRAIN_STATUS == 1)) && grep -q "/${lister% *}, .*--accept listing-order" "$DRAINS"; } || fail "$lister: the drain exited with $DRAIN_STATUS"
  DRAIN_STATUS=0
  drain 0 --accept listing-order || fail "$lister: $(drain_complaint)"
  finish
  check_job
done
must_move
