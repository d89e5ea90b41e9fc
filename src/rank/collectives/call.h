// One collective, as the layer that knows MPI hands it over: plain bytes, and no datatypes.
#pragma once

#include "base/bytes.h"
#include "rank/collectives/roster.h"

namespace ferry::rank::collectives {

// A buffer with a block for each rank, or with one block.
struct Blocks {
  MutableByteView operator[](int index) const {
    return uneven != nullptr ? uneven[index] : MutableByteView(start + index * bytes, bytes);
  }

  template <class Visit>
  void for_each_span(Visit visit) const {
    if (uneven == nullptr) return visit(MutableByteView(start, count * bytes));
    for (const MutableByteView block : std::span(uneven, count)) visit(block);
  }

  std::size_t all_bytes() const {
    std::size_t sum = 0;
    for_each_span([&](ByteView span) { sum += span.size(); });
    return sum;
  }

  std::byte* start = nullptr;
  std::size_t bytes = 0;  // of each block
  int count = 0;
  const MutableByteView* uneven = nullptr;  // if set, it stands for `start` and `bytes`
};

// Bits that travel with the data. In the calls that spread them, each rank gets the union of all.
using Notes = std::uint32_t;
namespace note {
constexpr Notes more = 1;          // the writer has another piece
constexpr Notes out_of_date = 2;   // some team has lost its board, so a new roster would be faster
constexpr Notes for_library = 4;   // the MPI library must do this call, or the rest of it
constexpr Notes gives_data = 8;    // a sender in a rooted call has sent its data
constexpr Notes asks_first = 16;   // or has held it back, until all know that they can afford it
constexpr int first_of_modes = 8;  // the bits from this one on belong to arithmetic.cpp
}  // namespace note

struct Plan;

struct Call {
  // For the blocks of a rank that come from itself, see each kind.
  enum class Kind : std::uint8_t {
    barrier,
    broadcast,       // from the root's `in` to each other rank's `out`
    gather,          // the root's own block is left out
    scatter,         // likewise
    allgather,       // each rank's own block is in `out` already
    all_to_all,      // likewise
    reduce,          // `out` is any part of the result, or none, and may be `in`
    reduce_to_root,  // only the root gets the result and waits for it, so it must be sure
  };

  Kind kind = Kind::barrier;
  const Roster* roster = nullptr;
  Blocks in;  // is only read
  Blocks out;
  int root = 0;
  Notes notes = 0;
  const Plan* plan = nullptr;  // of a reduction
  std::size_t out_offset = 0;  // likewise: where `out` begins in the result
};

struct Outcome {
  bool has_notes_of_all = false;  // the same at all ranks
  bool is_truncated = false;      // a block was longer than this rank expected
  bool is_mismatched = false;     // another rank is in another call, so this one can never end
  Notes notes = 0;
  std::size_t bytes = 0;  // that a broadcast has brought, or that a reduction has finished
};

// Whether the call is likely to be faster here than in the MPI library. All ranks get one answer.
bool is_worthwhile(const Call& call);

}  // namespace ferry::rank::collectives
