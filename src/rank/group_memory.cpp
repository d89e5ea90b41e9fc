#include "rank/group_memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "rank/endpoint.h"
#include "rank/replay/log.h"

namespace ferry::rank {

Result<std::unique_ptr<GroupMemory>> GroupMemory::reserve(std::size_t bytes,
                                                          std::size_t alignment) {
  const std::size_t reserved_bytes = bytes + std::max(alignment, page_bytes) - page_bytes;
  void* const mapping =
      mmap(nullptr, reserved_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return fail_errno("cannot map {} bytes", bytes);
  const MutableByteView reserved(static_cast<std::byte*>(mapping), reserved_bytes);
  const std::size_t gap_bytes = -reinterpret_cast<std::uintptr_t>(mapping) % alignment;
  return std::unique_ptr<GroupMemory>(
      new GroupMemory(reserved, reserved.subspan(gap_bytes, bytes)));
}

Result<> GroupMemory::share(std::uint64_t id, std::span<const Rank> members) {
  id_ = id;
  ++replay_control.lent_windows;
  return Endpoint::instance().map_group_memory(id, members, usable_);
}

// The agent hears of it last, since it must know every mapping that a freeze can find.
GroupMemory::~GroupMemory() {
  munmap(reserved_.data(), reserved_.size());
  if (!id_) return;
  Endpoint::instance().release_group_memory(*id_);
  --replay_control.lent_windows;
}

}  // namespace ferry::rank
