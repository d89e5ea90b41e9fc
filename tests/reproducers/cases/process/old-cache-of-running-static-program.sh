# MUST MOVE: a rank makes a directory on a file server, whose absence the spare has cached for 50 s. One static program runs during a drain, and another looks for the directory after one.
# Rule: the first refuses the drain by name. The second finds the directory.
need bindfs
build quiet.c
cc -static -x c -o look - <<<'#include <unistd.h>
int main(int count, char** words) { while (count > 1 && access(words[1], F_OK) != 0) usleep(10000); return access("served/made", F_OK) != 0; }' ||
  fail "set-up: the case's program does not build"
mkdir server served
set_up_node() { bindfs -o negative_timeout=50 server served; test ! -e served/made; }
start_own_nodes
start -n 1 sh -c ': >served/first; mkdir served/made; (./look end; : >ended) & ./program; ./look && echo found || echo missing'
drain 0
control || { ((DRAIN_STATUS == 1)) && grep -q "static program.*--accept old-pages" "$DRAINS"; } || fail "the drain exited with $DRAIN_STATUS beside a static program"
touch end
await 30 test -e ended || fail "set-up: the static program did not end"
DRAIN_STATUS=0
drain 0
finish
must_move found
