// Refuses OpenSHMEM. Its library reaches the other processes by a network of its own, and under
// ferry it would die without a reason.
#include "rank/export.h"
#include "rank/pmi/start_up.h"

namespace ferry::rank::mpi {

FERRY_EXPORT void shmem_init() {
  pmi::refuse("the program uses OpenSHMEM, which ferry cannot run; start it with oshrun");
}

FERRY_EXPORT void shmem_init_thread() {
  shmem_init();
}

FERRY_EXPORT void start_pes() {
  shmem_init();
}

}  // namespace ferry::rank::mpi
