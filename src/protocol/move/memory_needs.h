// The memory that a move takes, at either end.
#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace ferry::protocol::move {

// With two, one stream uses the link while the other reads pages.
constexpr std::size_t streams_min = 2;

// A state stream's thread, buffers and socket.
constexpr std::uint64_t stream_bytes = 6 * mebibyte;

// What an agent takes for a transfer on the fewest streams.
constexpr std::uint64_t pool_bytes_min = streams_min * stream_bytes;

// And for each of its ranks, whatever the size: threads, the lists of mappings and files, the
// image.
constexpr std::uint64_t rank_work_bytes = mebibyte;

// It also keeps a digest of 32 bytes for each page.
constexpr std::uint64_t digest_bytes(std::uint64_t rank_bytes) {
  return rank_bytes / 128;
}

// How many streams a transfer can have with this much memory beyond pool_bytes_min.
constexpr std::size_t streams_that_fit(std::uint64_t spare_bytes) {
  return streams_min + spare_bytes / stream_bytes;
}

// What their node has allowed the ranks that one order takes from it.
struct SourceRoom {
  std::uint64_t order = 0;           // a random number; zero if there is none
  std::uint64_t bytes = 0;           // they have run together in this much private memory
  std::uint64_t capacity_bytes = 0;  // the node's size or limit, whatever is in use
  std::uint64_t pool = 0;            // equal for nodes that draw on the same memory; or zero
};

// Bounds on the most that a rank has used.
struct Peak {
  std::uint64_t bytes = 0;  // if its ended children had small pages, and the kernel counted them
  std::uint64_t possible_bytes = 0;  // in any case
};

struct MemoryNeeds {
  std::uint64_t bytes = 0;         // now
  Peak peak;                       // zero if the user has accepted the risk of the ranks' peaks
  std::uint64_t shared_bytes = 0;  // the part of `bytes` that the peak does not include
  SourceRoom source_room;

  bool minds_peaks() const { return peak.bytes > 0; }
  std::uint64_t present_bytes() const { return bytes + rank_work_bytes + digest_bytes(bytes); }
  std::uint64_t growth_bytes() const { return std::max(bytes, peak.bytes + shared_bytes) - bytes; }
  std::uint64_t doubt_bytes() const {
    return std::max(peak.possible_bytes, peak.bytes) - peak.bytes;
  }
  std::uint64_t bytes_to_book() const { return present_bytes() + growth_bytes(); }
};

}  // namespace ferry::protocol::move
