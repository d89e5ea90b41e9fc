# NO DRAIN: threads call dlopen at once, from a library whose run path names directories that do not exist.
# Rule: both get the library, as under mpirun.
cc -shared -fPIC -o plugin.so -Wl,-rpath,/opt/gone/a:/opt/gone/b:/opt/gone/c:/opt/gone/d -xc - <<<'#include <dlfcn.h>
  void* load(void) { void* volatile found = dlopen("libm.so.6", RTLD_NOW); return found; }'
cc -o program "$CASES/$NAME.c" "$PWD/plugin.so"
launch 1 -n 1 ./program
must_be_right "0 failures"
