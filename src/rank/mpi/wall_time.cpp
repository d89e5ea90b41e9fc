// MPI_Wtime, on the clock that moves with the rank. Intel MPI's own reads the processor's cycle
// counter, which has another value and perhaps another speed on the next node.
#include <algorithm>
#include <cstdlib>

#include "base/text.h"
#include "base/time.h"
#include "protocol/mpi_variables.h"
#include "rank/export.h"

namespace ferry::rank::mpi {
namespace {

// Intel MPI declares its time to be global. So ranks agree as well as their nodes' clocks do.
Duration age_of_job() {
  const auto began = parse_number<Duration::rep>(std::getenv(protocol::time_origin_variable) ?: "");
  return began ? std::max(unix_time() - Duration(*began), Duration::zero()) : Duration::zero();
}

Instant find_origin() {
  const Duration age = age_of_job();
  return Clock::now() - age;
}

}  // namespace

FERRY_EXPORT double PMPI_Wtime() {
  static const Instant origin = find_origin();
  return to_seconds(Clock::now() - origin);
}

FERRY_EXPORT double MPI_Wtime() {
  return PMPI_Wtime();
}

}  // namespace ferry::rank::mpi
