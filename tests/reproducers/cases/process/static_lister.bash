# `./list` is static, and prints the names in disk/members.
cc -static -x c -o list - <<<'#include <dirent.h>
#include <stdio.h>
int main(void) { DIR* all = opendir("disk/members"); for (struct dirent* it; (it = readdir(all));) puts(it->d_name); }' ||
  fail "set-up: the case's program does not build"
