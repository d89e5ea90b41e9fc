# NO DRAIN: a dlopen fails. Before the program prints the reason, the C library loads a module of its own. CALL=backtrace (default), iconv or none. KEEP=1 calls dlerror first and keeps its text.
# Rule: as under mpirun, the reason is printed, and the program goes on.
cc -O2 -o program -xc - <<<'#include <dlfcn.h>
#include <execinfo.h>
#include <iconv.h>
#include <stdio.h>
  int main(int count, char** words) { void* frames[8];
    if (dlopen("./optional.so", RTLD_NOW)) return 2;
    const char* kept = *words[2] == 49 ? dlerror() : NULL;
    if (*words[1] == 98) backtrace(frames, 8);
    if (*words[1] == 105) iconv_open("ISO-8859-1", "UTF-8");  // as gettext does
    puts(kept ? kept : dlerror());
    return 0; }' || fail "set-up: the program does not build"
launch 1 -n 1 ./program "${CALL:-backtrace}" "${KEEP:-0}"
must_be_right "./optional.so: cannot open shared object file: No such file or directory"
