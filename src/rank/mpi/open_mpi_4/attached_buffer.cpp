#include "rank/mpi/open_mpi_4/attached_buffer.h"

#include <algorithm>
#include <atomic>

#include "base/time.h"
#include "rank/mpi/open_mpi_4/internals.h"

// It relies on the headers above.
#include <ompi/mca/pml/base/pml_base_bsend.h>

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

// A message keeps its room until it is acknowledged, and the program may learn sooner than that, by
// way of other ranks, that it was received. So a full buffer is the program's error only if it
// stays full for longer than a node may be out of touch by default.
constexpr Duration acknowledgement_patience = 60s;

std::atomic<std::size_t> rooms_taken = 0;

}  // namespace

// Each attempt that fails makes progress.
void* take_attached_room(std::size_t bytes) {
  for (const Instant deadline = Clock::now() + acknowledgement_patience;;) {
    const bool worth_waiting = rooms_taken > 0 && Clock::now() < deadline;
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
