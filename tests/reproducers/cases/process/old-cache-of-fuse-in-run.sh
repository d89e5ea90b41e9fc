# MUST MOVE: a rank makes a directory on a FUSE mount below /run, and opens nothing there. The spare has cached the directory's absence for 50 s.
# Rule: a static program that starts after the drain finds the directory.
need bindfs
build quiet.c
cc -static -x c -o look - <<<'#include <unistd.h>
int main(void) { return access("/run/served/made", F_OK) != 0; }' || fail "set-up: the case's program does not build"
mkdir server
set_up_node() { mount -t tmpfs run /run; mkdir /run/served; bindfs -o negative_timeout=50 server /run/served; test ! -e /run/served/made; }
start_own_nodes
start -n 1 sh -c 'mkdir /run/served/made; ./program; ./look && echo found || echo missing'
drain 0
finish
must_move found
