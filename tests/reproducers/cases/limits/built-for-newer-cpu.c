#include "job.h"

int sum(const int* numbers, int count);

#ifndef PROGRAM
__attribute__((target("avx2"), optimize("O3"), noinline)) int sum(const int* numbers, int count) {
  int total = 0;
  for (int i = 0; i < count; i++) total += numbers[i];
  return total;
}
#endif

#ifndef LIBRARY
int main(void) {
  begin();
  ready();
  idle();
  static int zeros[1000];
  printf("%d\n", sum(zeros, 500 * ranks));
  return MPI_Finalize();
}
#endif
