// The callback of nftw leaves by longjmp.
#include <ftw.h>
#include <setjmp.h>

#include "job.h"

static jmp_buf outside;

static int visit(const char* path, const struct stat* status, int kind, struct FTW* place) {
  longjmp(outside, 1);
}

int main(void) {
  begin();
  if (setjmp(outside) == 0) nftw("/dev/null", visit, 8, 0);
  puts("jumped");
  ready();
  idle();
  return MPI_Finalize();
}
