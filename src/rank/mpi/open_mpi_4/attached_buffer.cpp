#include "rank/mpi/open_mpi_4/attached_buffer.h"

#include <algorithm>
#include <atomic>

#include "rank/mpi/open_mpi_4/internals.h"

// This header needs the headers above.
#include <ompi/mca/pml/base/pml_base_bsend.h>

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

std::atomic<std::size_t> rooms_taken = 0;

}  // namespace

// A message keeps its room until it is acknowledged, which a move can delay for any time. So the
// buffer is too small only if it is empty. Each failed attempt also lets MPI make progress.
void* take_attached_room(std::size_t bytes) {
  for (;;) {
    const bool worth_waiting = rooms_taken > 0;
    void* const room = mca_pml_base_bsend_request_alloc_buf(std::max<std::size_t>(bytes, 1));
    if (room != nullptr) ++rooms_taken;
    if (room != nullptr || !worth_waiting) return room;
  }
}

void give_back_attached_room(void* room) {
  mca_pml_base_bsend_request_free(room);
  --rooms_taken;
}

}  // namespace ferry::rank::mpi::open_mpi_4
