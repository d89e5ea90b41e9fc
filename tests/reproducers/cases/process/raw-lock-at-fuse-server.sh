# MUST NOT HARM: a rank has taken a lock by a raw system call, on a FUSE mount that passes its locks to its server.
# Rule: the rank still has the lock after a drain, which may succeed or exit 1.
need bindfs
build quiet.c
cc -x c -o lock - <<<'#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) { return syscall(SYS_flock, 3, LOCK_EX); }'
mkdir server served
touch server/lock
set_up_node() { bindfs --multithreaded --enable-lock-forwarding server served; }
start_own_nodes
ACCEPT_FUSE=()
start -n 1 bash -c 'exec 3<served/lock; ./lock; ./program; flock -n server/lock echo free || echo held'
drain 0
finish
must_not_harm held
