// Memory that ranks of one group share (journal/shared-windows.md). It starts as zeros, and each
// member reaches it by plain loads and stores, at an address of its own that no move changes. The
// members can then move only together, and get no replay.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/result.h"
#include "protocol/ids.h"

namespace ferry::rank {

class GroupMemory {
 public:
  static constexpr std::size_t page_bytes = 4 * kibibyte;

  // Only takes the addresses, and involves no other rank. The alignment is a power of two.
  static Result<std::unique_ptr<GroupMemory>> reserve(std::size_t bytes, std::size_t alignment = 1);

  // All `members` call this with the same values, once all have reserved the same size. `id` is a
  // random number. The call waits for them all. If they run on several nodes, it waits until their
  // agents have moved them to one. It can fail for some members only.
  Result<> share(std::uint64_t id, std::span<const Rank> members);

  GroupMemory(const GroupMemory&) = delete;
  ~GroupMemory();  // the other members keep the memory

  std::byte* start() const { return usable_.data(); }

 private:
  GroupMemory(MutableByteView reserved, MutableByteView usable)
      : reserved_(reserved), usable_(usable) {}

  const MutableByteView reserved_;
  const MutableByteView usable_;  // the aligned part of that
  std::optional<std::uint64_t> id_;
};

}  // namespace ferry::rank
