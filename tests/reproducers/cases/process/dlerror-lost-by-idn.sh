# NO DRAIN: a dlopen fails. Before the program prints the reason, it looks up a name for which the C library loads libidn2. HOST=localhost needs none.
cc -O2 -D_GNU_SOURCE -o program -xc - <<<'#include <dlfcn.h>
#include <locale.h>
#include <netdb.h>
#include <stdio.h>
  int main(int count, char** words) {
    struct addrinfo hints = {.ai_flags = AI_IDN | AI_NUMERICHOST}, *found;
    setlocale(LC_ALL, "C.UTF-8");
    if (dlopen("./optional.so", RTLD_NOW)) return 2;
    getaddrinfo(words[1], 0, &hints, &found);
    puts(dlerror());
    return 0; }' || fail "set-up: the program does not build"
launch 1 -n 1 ./program "${HOST:-bücher.example}"
must_be_right "./optional.so: cannot open shared object file: No such file or directory"
