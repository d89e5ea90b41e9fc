// A move inside a parallel region, and one while the team is parked between regions.
#include <omp.h>

#include "state.h"

enum { team = 4 };

static int own_number;
#pragma omp threadprivate(own_number)

int main(void) {
  begin();
  int sum = 0;
#pragma omp parallel num_threads(team) reduction(+ : sum)
  {
    own_number = omp_get_thread_num() + 1;
    sum += own_number;
#pragma omp critical
    if (own_number == 2) be_moved();
#pragma omp barrier
    sum += own_number;
  }
  CHECK(sum == team * (team + 1));
  be_moved();
#pragma omp parallel num_threads(team) reduction(+ : sum)
  sum += own_number == omp_get_thread_num() + 1;
  CHECK(sum == team * (team + 2));
  return pass();
}
