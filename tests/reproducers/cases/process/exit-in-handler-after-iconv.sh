# NO DRAIN: the C library loads a module for iconv. A handler later calls exit() while the heap is locked. FROM=UTF-8 needs no module.
# Rule: as under mpirun, the job ends with the rank's status. An alarm ends a rank that hangs.
mpicc.openmpi -D_GNU_SOURCE -o program -xc - <<<'#include <iconv.h>
#include <malloc.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
  void leave(int number) { alarm(4); exit(7); }
  ssize_t interrupt(void* cookie, const char* text, size_t size) { return raise(SIGUSR1); }
  int main(int count, char** words) { MPI_Init(0, 0); signal(SIGUSR1, leave);
    if (iconv_open("WCHAR_T", words[1]) == (iconv_t)-1) return 8;
    stderr = fopencookie(0, "w", (cookie_io_functions_t){.write = interrupt}); setbuf(stderr, 0);
    for (int i = 0; i < 8 * 66; i++) if (!malloc(i / 8 * 16)) return 9; /* These empty the cache of the thread. */
    malloc_stats(); /* It prints with the lock held. */ }' || fail "set-up: the program does not build"
launch 1 -n 1 ./program "${FROM:-ISO-8859-2}"
((JOB_STATUS != 8)) || skip "needs the modules of iconv"
((JOB_STATUS == 7)) || fail "the job ended with $JOB_STATUS (142: it hung)"
ok
