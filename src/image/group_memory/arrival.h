// One memory of a group, on its way in. It lasts as long as one of its ranks is arriving or holds
// it.
#pragma once

#include "image/group_memory/messages.h"
#include "image/transfer.h"

namespace ferry::image {

class GroupMemoryArrival {
 public:
  // Each rank's thread may call this, and all get the same one.
  static Result<std::shared_ptr<GroupMemoryArrival>> find_or_add(const GroupMemoryState& state);
  explicit GroupMemoryArrival(GroupMemoryPtr memory) : memory_(std::move(memory)) {}

  // The part of their ranks' bookings that all arrivals on this host have taken so far.
  static std::uint64_t used_bytes_of_all();

  enum class Pass : bool { ahead, last };
  Result<> receive(const GroupMemoryState& state, Pass pass, Streams streams,
                   const FreeMemory& free_memory);

  const GroupMemoryPtr& memory() const { return memory_; }
  bool is_complete() const { return is_complete_; }

 private:
  const GroupMemoryPtr memory_;
  std::atomic<std::uint32_t> passes_ = 0;  // that have ended well
  std::atomic<bool> is_complete_ = false;
};

}  // namespace ferry::image
