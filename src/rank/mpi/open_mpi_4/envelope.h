// Encodes MPI's communicator, rank and tag as a channel's label.
//
// Bits 0 to 31 of the label's tag hold MPI's tag. Open MPI's own tags are negative, so MPI_ANY_TAG,
// which ignores the low 31 bits, never matches them. The label's data is the sender's rank in the
// communicator, and above that the number of pieces that follow (see pieces.h).
#pragma once

#include <atomic>
#include <bit>

#include "rank/mpi/open_mpi_4/internals.h"

namespace ferry::rank::mpi::open_mpi_4 {

constexpr std::uint64_t any_tag_bits = 0x7fff'ffff;
// Not 0 in a synchronous send, which ends when a receipt with the same number comes back.
constexpr int receipt_number_shift = 32;
constexpr std::uint64_t receipt_numbers = (1U << 11) - 1;
constexpr std::uint64_t receipt_number_bits = receipt_numbers << receipt_number_shift;
constexpr std::uint64_t receipt_bit = std::uint64_t{1} << 43;
constexpr int context_shift = 44;
constexpr std::uint32_t pieces_context = (1U << 20) - 1;
constexpr std::uint32_t context_max = pieces_context - 1;

constexpr int pieces_shift = 20;
constexpr std::size_t large_piece_bytes = 4 * mebibyte;
constexpr std::size_t small_piece_bytes = 512 * kibibyte;
// A number up to this counts small pieces. What a higher one has beyond it counts large ones.
constexpr std::size_t small_pieces_max = 15;
constexpr std::size_t large_pieces_max = (1U << (32 - pieces_shift)) - 1 - small_pieces_max;

inline bool has_large_pieces(const Label& label) {
  return label.data >> pieces_shift > small_pieces_max;
}

inline std::size_t piece_bytes(const Label& label) {
  return has_large_pieces(label) ? large_piece_bytes : small_piece_bytes;
}

inline std::size_t pieces_after(const Label& label) {
  return (label.data >> pieces_shift) - (has_large_pieces(label) ? small_pieces_max : 0);
}

inline int source_of(const Label& label) {
  return static_cast<int>(label.data & ((1U << pieces_shift) - 1));
}

inline std::size_t whole_bytes(const Label& label, std::size_t head_bytes) {
  return head_bytes + pieces_after(label) * piece_bytes(label);
}

// Receipts are numbered because matched receives can take messages with the same tag out of order.
// If the numbers wrap around, receipts with the same number match their sends in order.
inline std::uint64_t next_receipt_number() {
  static std::atomic<std::uint64_t> synchronous_sends = 0;
  return (1 + synchronous_sends++ % receipt_numbers) << receipt_number_shift;
}

struct Envelope {
  ompi_communicator_t* communicator = nullptr;
  int peer = 0;
  int tag = 0;

  Label label() const {
    return {world_rank(), tag_bits(tag), static_cast<std::uint32_t>(communicator->c_my_rank)};
  }

  Pattern pattern() const {
    const Rank source = peer == MPI_ANY_SOURCE ? any_rank : world_rank();
    if (tag == MPI_ANY_TAG) return {source, tag_bits(0), receipt_number_bits | any_tag_bits};
    return {source, tag_bits(tag), receipt_number_bits};
  }

  // Whatever was sent on the communicator, with Open MPI's own tags too.
  Pattern any_message() const { return {any_rank, tag_bits(0), receipt_bit - 1}; }

 private:
  Rank world_rank() const {
    ompi_group_t* const group = communicator->c_remote_group;
    // For a peer that it has not looked up yet, Open MPI would search a hash table. Under ferry
    // that is every peer.
    if (OMPI_GROUP_IS_DENSE(group) && ompi_proc_is_sentinel(group->grp_proc_pointers[peer])) {
      return ompi_proc_sentinel_to_name(
                 std::bit_cast<std::uintptr_t>(group->grp_proc_pointers[peer]))
          .vpid;
    }
    return ompi_group_get_proc_name(group, peer).vpid;
  }
  std::uint64_t tag_bits(int mpi_tag) const {
    return std::uint64_t{communicator->c_contextid} << context_shift |
           static_cast<std::uint32_t>(mpi_tag);
  }
};

// Leaves the error field alone, as MPI demands of calls that return one status.
inline void describe(const Label& label, std::size_t bytes, ompi_status_public_t* status) {
  if (status == MPI_STATUS_IGNORE) return;
  status->MPI_SOURCE = source_of(label);
  status->MPI_TAG = static_cast<std::int32_t>(label.tag);
  status->_ucount = whole_bytes(label, bytes);
  status->_cancelled = 0;
}

}  // namespace ferry::rank::mpi::open_mpi_4
