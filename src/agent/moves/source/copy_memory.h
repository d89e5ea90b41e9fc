// The memory that a transfer takes at its source, for threads, digests and streams. The agent
// shares its ranks' limits, and the kernel would kill the largest process: a rank.
#pragma once

#include "agent/moves/source/transfer_context.h"

namespace ferry::agent {

class CopyMemory {
 public:
  explicit CopyMemory(const TransferContext& transfer) : transfer_(transfer) {}
  CopyMemory(const CopyMemory&) = delete;
  ~CopyMemory() { transfer_.node.copy_memory_bytes -= reserved_bytes_; }

  // Both call `then` once the memory is measured, which the calls below need. All ranks share the
  // first measurement.
  void measure(net::Task then);
  void measure_again(net::Task then);

  Result<> reserve_for_inspection();  // of one rank, and for all that follows whatever its size

  // For a rank of this size. Returns what it needs at the destination.
  Result<move::MemoryNeeds> reserve_for(Rank rank, std::uint64_t memory_bytes);

  std::size_t streams_that_fit() const;
  void reserve_streams(std::size_t count) {
    reserve((count - move::streams_min) * move::stream_bytes);
  }

 private:
  std::uint64_t unreserved_bytes() const;
  Result<> reserve_if_free(std::uint64_t bytes);
  void reserve(std::uint64_t bytes);

  const TransferContext& transfer_;
  std::optional<std::uint64_t> spare_bytes_;
  std::vector<net::Task> waiting_;  // for the measurement that is under way
  std::uint64_t reserved_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry::agent
