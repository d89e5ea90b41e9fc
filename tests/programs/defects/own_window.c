// Calls on a rank's own window must not pile up until the end of the epoch.
#include <sys/resource.h>

#include "defect.h"

enum { count = 500, calls = 100000, growth_kibibytes_max = 100 << 10 };

static long peak_kibibytes(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

int main(void) {
  begin();
  int *sums = zeros(count), *step = zeros(count);
  step[count - 1] = 1;
  MPI_Win window = window_on(sums, count);
  const long before = peak_kibibytes();
  MPI_Win_fence(0, window);
  for (int call = 0; call < calls; ++call) {
    MPI_Accumulate(step, count, MPI_INT, rank, 0, count, MPI_INT, MPI_SUM, window);
  }
  MPI_Win_fence(0, window);
  EXPECT(sums[count - 1] == calls);
  EXPECT(peak_kibibytes() - before < growth_kibibytes_max);
  MPI_Win_free(&window);
  return end();
}
