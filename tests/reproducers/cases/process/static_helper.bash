# `./helper PATH` is static, and writes that file.
cc -static -x c -o helper - <<<'#include <stdio.h>
int main(int n, char** words) { return fputs("history\n", fopen(words[1], "w")) < 0; }' || skip "needs libc.a"
