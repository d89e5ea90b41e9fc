#include "image/group_memory/arrival.h"

#include "image/memory/page_stream.h"

namespace ferry::image {
namespace {

std::mutex mutex;
// By the departure and the memory.
std::map<std::pair<std::uint64_t, GroupMemoryId>, std::weak_ptr<GroupMemoryArrival>> all;

// It may have grown since it was booked. To kill the new process would not free it, so the kernel
// would kill others too.
Result<> check_room(std::uint64_t bytes, const FreeMemory& free_memory) {
  const std::uint64_t free = bytes > mebibyte && free_memory ? free_memory() : bytes;
  if (bytes <= free) return {};
  return fail("too little memory: its shared window needs {} MiB, and {} MiB are free",
              bytes / mebibyte, free / mebibyte);
}

}  // namespace

Result<std::shared_ptr<GroupMemoryArrival>> GroupMemoryArrival::find_or_add(
    const GroupMemoryState& state) {
  const std::scoped_lock lock(mutex);
  std::erase_if(all, [](const auto& entry) { return entry.second.expired(); });
  auto& known = all[{state.departure, state.id}];
  if (auto arrival = known.lock()) return arrival;
  auto arrival =
      std::make_shared<GroupMemoryArrival>(FERRY_TRY(GroupMemory::create(state.id, state.bytes)));
  known = arrival;
  return arrival;
}

std::uint64_t GroupMemoryArrival::used_bytes_of_all() {
  const std::scoped_lock lock(mutex);
  std::uint64_t bytes = 0;
  for (const auto& [key, known] : all) {
    if (const auto arrival = known.lock()) bytes += arrival->memory_->used_bytes();
  }
  return bytes;
}

// The earlier passes are lost if the rank that carried them has been dropped from the move.
Result<> GroupMemoryArrival::receive(const GroupMemoryState& state, Pass pass, Streams streams,
                                     const FreeMemory& free_memory) {
  if (is_complete_ || state.pass != passes_.load())
    return fail_transient("the pages of its shared window that went ahead are gone");
  const std::uint64_t used_bytes = memory_->used_bytes();
  FERRY_TRY(check_room(std::max(state.used_bytes, used_bytes) - used_bytes, free_memory));
  const RemoteMemory contents = RemoteMemory::of_file(FERRY_TRY(memory_->open()));
  FERRY_TRY(receive_pages(contents, NearMemory({}, {}), streams));
  ++passes_;
  is_complete_ = pass == Pass::last;
  return pass == Pass::ahead ? send_message(*streams.front(), true) : Result<>();
}

}  // namespace ferry::image
