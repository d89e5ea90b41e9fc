# NO DRAIN: a dlopen fails. Before the program prints the reason, it looks up a user whom /etc/passwd lacks.
cc -O2 -o program -xc - <<<'#include <dlfcn.h>
#include <pwd.h>
#include <stdio.h>
  int main(int count, char** words) {
    if (dlopen("./optional.so", RTLD_NOW)) return 2;
    getpwuid(54321);
    puts(dlerror());
    return 0; }' || fail "set-up: the program does not build"
launch 1 -n 1 ./program
must_be_right "./optional.so: cannot open shared object file: No such file or directory"
