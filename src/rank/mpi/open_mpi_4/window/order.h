// One-sided calls as messages on the window's own communicator. An origin sends orders, and the
// target carries them out one at a time as they come, which makes each atomic and keeps their
// order.
#pragma once

#include "rank/mpi/open_mpi_4/transfer.h"

namespace ferry::rank::mpi::open_mpi_4 {

constexpr int order_tag = 0;
constexpr int attachment_tag = 1;
constexpr int exposure_tag = 2;  // MPI_Win_post
constexpr int first_reply_tag = 3;

// An order has two attachments: the runs that it touches in the window, and its operand. They
// follow it in the same message if all three fit in this, and in a message each if not.
constexpr std::size_t order_message_bytes_max = 4 * kibibyte;

struct Order {
  enum class Kind : std::int32_t {
    read,
    write,
    reduce,
    compare_and_swap,  // the operand is the new value, then the one expected
    lock_shared,
    lock_exclusive,
    unlock,
    end_access,  // MPI_Win_complete
  };

  Kind kind = Kind::read;
  std::int32_t reply_tag = 0;     // if not 0: answer with what the runs held before
  std::int32_t operation = 0;     // to reduce with, by its Fortran handle
  std::int32_t element_type = 0;  // to reduce, by Open MPI's number
  std::int64_t displacement = 0;
  std::uint64_t run_count = 0;
  std::uint64_t operand_bytes = 0;

  std::size_t whole_bytes() const {
    return sizeof(Order) + run_count * sizeof(Run) + operand_bytes;
  }
  bool fits_one_message() const { return whole_bytes() <= order_message_bytes_max; }
};

// Sends, and keeps `owner` until the data is no longer needed.
inline void send_keeping(const Envelope& to, const Data& data, std::shared_ptr<const void> owner) {
  (new Send(to, data, MCA_PML_BASE_SEND_STANDARD))
      ->start_detached([owner = std::move(owner)](const auto&) {});
}

}  // namespace ferry::rank::mpi::open_mpi_4
