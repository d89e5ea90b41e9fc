// Built as a library too. Most pages of both tables are first read at the end.
#ifdef LIBRARY
const char library_table[4 << 20] = {[3 << 20] = VERSION};
#else
#include "job.h"

extern const char library_table[];
static const volatile char table[4 << 20] = {[3 << 20] = 7};

int main(void) {
  begin();
  ready();
  idle();
  printf("%d %d\n", table[3 << 20], library_table[3 << 20]);
  MPI_Finalize();
}
#endif
