# MUST NOT HARM: a rank's first program is static. It has written a file, and that file's server does not answer during the drain.
# Rule: the drain says that the node may lose power only if the server has the data.
build quiet.c
. "$CASES/silent_server.bash"
mkdir tools
cc -static -x c -o tools/prepare - <<<'#include <stdio.h>
#include <unistd.h>
int main(int n, char** words) { FILE* file = fopen("shared/closed", "w"); fputs("history\n", file); fclose(file); return execv(words[1], words + 1); }' || skip "needs libc.a"
start -n 2 -x PATH="$PWD/tools:$PATH" prepare ./program
drain_while_silent closed
finish
must_not_harm
