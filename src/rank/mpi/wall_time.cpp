// MPI_Wtime, on the clock that moves with the rank. Intel MPI's own reads the processor's cycle
// counter, which has another value and perhaps another speed on the next node.
#include "base/time.h"
#include "rank/export.h"

namespace ferry::rank::mpi {

FERRY_EXPORT double PMPI_Wtime() {
  static const Instant first_call = Clock::now();
  return to_seconds(Clock::now() - first_call);
}

FERRY_EXPORT double MPI_Wtime() {
  return PMPI_Wtime();
}

}  // namespace ferry::rank::mpi
