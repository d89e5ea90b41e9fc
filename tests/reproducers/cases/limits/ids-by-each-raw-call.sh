# MUST MOVE: a rank asks for a local file's numbers in each way that syscall() offers, before and after a drain.
# Rule: all agree with stat, also beneath a preloaded library whose stat calls syscall(). A bad address gives EFAULT.
. "$CASES/disks.bash"
build
cc -shared -fPIC -x c -o beneath.so - <<<'#include <sys/syscall.h>
long syscall(long, ...);
int stat(const char* name, void* status) { return syscall(SYS_stat, name, status); }' ||
  fail "set-up: the case's library does not build"
stage() { for ((i = 0; i <= $1; i++)); do : >gap; rm gap; done; }
start_nodes_with_disks
start --accept listing-order -n 1 sh -c ': >disk/made; LD_PRELOAD="$LD_PRELOAD $PWD/beneath.so" ./program'
drain 0
finish
must_move "0 differ" "0 differ"
