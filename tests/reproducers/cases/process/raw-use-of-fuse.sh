# MUST NOT HARM: a rank moves twice beside a FUSE mount that it has not used. Then a static program of its own writes a file there, and ends.
# Rule: the first two moves succeed, and the third is refused as `fuse`.
need bindfs
build quiet.c
cc -static -x c -o writer - <<<'#include <fcntl.h>
int main(void) { return creat("disk/served/record", 0644) < 0; }' || fail "set-up: the case's program does not build"
mkdir server
stage() { mkdir served; bindfs ../server served; }
. "$CASES/own_disks.bash"
ACCEPT_FUSE=()
start -n 1 sh -c 'touch disk/own; (until [ -e write ]; do sleep 0.05; done; ./writer && touch written) & ./program'
move 0 2 && move 0 1 || fail "a mount that was not used bars the move: $(drain_complaint)"
touch write
await 30 test -e written || fail "set-up: the rank did not write"
move 0 2
finish
control || grep -q -- '--accept fuse' "$DRAINS" || fail "the rank has moved without --accept fuse"
must_not_harm
