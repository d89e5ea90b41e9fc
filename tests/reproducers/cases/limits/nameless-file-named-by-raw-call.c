#include <sys/syscall.h>
#include <unistd.h>

#define linkat(...) syscall(SYS_linkat, __VA_ARGS__)
#include "nameless-file-named-twice.c"
