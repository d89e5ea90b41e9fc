# MUST NOT HARM: a rank's first program is static. It has written a file, and that file's server does not answer during the drain.
# Rule: the drain does not say that the node may lose power.
build quiet.c
. "$CASES/silent_server.bash"
mkdir tools
cc -static -x c -o tools/prepare - <<<'#include <stdio.h>
#include <unistd.h>
int main(int n, char** words) { fclose(fopen("shared/closed", "w")); return execv(words[1], words + 1); }' || skip "needs libc.a"
start -n 2 -x PATH="$PWD/tools:$PATH" prepare ./program
drain_while_silent
control || grep -q 'tools/prepare.*--accept unsynced-mounts' "$DRAINS" || fail "the drain says: $(drain_complaint)"
finish
must_not_harm
