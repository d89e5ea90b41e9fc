# MUST MOVE: a rank puts a library and a file on a file server, and moves to a node that has cached their absence.
# Rule: the loader finds the one by a program's run path, and a raw system call finds the other.
need bindfs
build quiet.c
{ cc -shared -fPIC -x c -o libmade.so - <<<'int made;' &&
  cc -x c -o look - -L. -lmade -Wl,-rpath,"$PWD/served" <<<'#include <sys/syscall.h>
#include <unistd.h>
extern int made;
int main(void) { return syscall(SYS_access, "served/record", F_OK) != made; }'; } || fail "set-up: the case's program does not build"
mkdir server served
set_up_node() { bindfs -o negative_timeout=600 server served; test ! -e served/record; test ! -e served/libmade.so; }
start_own_nodes
start -n 1 sh -c ': >served/first; : >served/record; cp libmade.so served; ./program; ./look && echo found || echo missing'
drain 0
finish
must_move found
