# MUST NOT HARM: a rank's script ends with a static program, which writes the only copy of the result to a path that is built into it.
# Rule: the drain names that file.
cc -static -x c -o writer - <<<'#include <stdio.h>
int main(void) { return fputs("history\n", fopen("disk/out/result", "w")) < 0; }' || skip "needs libc.a"
HOW=./writer
. "$CASES/exited-static-output-elsewhere.sh"
