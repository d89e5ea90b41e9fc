# NO DRAIN: as python-short-write, but the rank's program loads Python by dlopen.
# Rule: as under mpirun, every line is printed.
export LIBRARY=$(/usr/bin/python3 -c 'import sysconfig; print(sysconfig.get_config_var("INSTSONAME"))')
/usr/bin/python3 -c "import ctypes; ctypes.CDLL('$LIBRARY')" || skip "needs $LIBRARY"
cc -o embed -xc - <<<'#include <dlfcn.h>
#include <stdlib.h>
  int main(int count, char** words) {
    int (*python)(int, char**) = dlsym(dlopen(getenv("LIBRARY"), RTLD_NOW | RTLD_GLOBAL), "Py_BytesMain");
    return python(count - 1, words + 1); }' || fail "set-up: the program does not build"
. <(sed 's|/usr/bin/python3|./embed &|' "$CASES/python-short-write.sh")
