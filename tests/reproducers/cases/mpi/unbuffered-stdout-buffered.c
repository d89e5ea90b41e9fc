// Standard output is unbuffered, so nothing needs to be flushed before a child writes, or before
// _exit.
#include "job.h"

int main(void) {
  setbuf(stdout, NULL);
  MPI_Init(NULL, NULL);
  putchar('[');
  if (system("printf child") != 0) return 1;
  putchar(']');
  putchar('\n');
  putchar('7');
  MPI_Finalize();
  _exit(0);
}
