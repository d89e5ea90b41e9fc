# MUST NOT HARM: a rank makes a file on a file server, and moves to a node that has cached its absence. A static program then looks for it.
# Rule: it finds the file, or the drain exits 1.
need bindfs
build quiet.c
cc -static -x c -o look - <<<'#include <unistd.h>
int main(void) { return access("served/record", F_OK) != 0; }' || fail "set-up: the case's program does not build"
mkdir server served
set_up_node() { bindfs -o negative_timeout=600 server served; ! test -e served/record; }
start_own_nodes
start -n 1 sh -c ': >served/first; : >served/record; ./program; ./look && echo found || echo missing'
drain 0
finish
must_not_harm found
