#include "image/group_memory/arrival.h"

#include "image/memory/page_stream.h"

namespace ferry::image {
namespace {

// It may have grown since it was booked. To kill the new process would not free it, so the kernel
// would kill others too.
Result<> check_room(std::uint64_t bytes, const FreeMemory& free_memory) {
  const std::uint64_t free = bytes > mebibyte && free_memory ? free_memory() : bytes;
  if (bytes <= free) return {};
  return fail("too little memory: its shared window needs {} MiB, and {} MiB are free",
              bytes / mebibyte, free / mebibyte);
}

}  // namespace

struct GroupMemoryArrival::Copy {
  explicit Copy(GroupMemoryPtr new_memory) : memory(std::move(new_memory)) {}

  const GroupMemoryPtr memory;
  std::atomic<bool> is_complete = false;
};

// Null if there is none, and no `memory` to add.
std::shared_ptr<GroupMemoryArrival::Copy> GroupMemoryArrival::find_or_add(std::uint64_t name,
                                                                          GroupMemoryPtr memory) {
  static std::mutex mutex;
  static std::map<std::uint64_t, std::weak_ptr<Copy>> all;
  const std::scoped_lock lock(mutex);
  std::erase_if(all, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Copy> copy = all[name].lock();
  if (!copy && memory) all[name] = copy = std::make_shared<Copy>(std::move(memory));
  if (copy) copies_.insert(copy);
  return copy;
}

Result<> GroupMemoryArrival::receive(const GroupMemoryPass& pass, Streams streams,
                                     const FreeMemory& free_memory) {
  const auto copy = find_or_add(
      pass.copy, pass.is_first ? FERRY_TRY(GroupMemory::create(pass.id, pass.bytes)) : nullptr);
  if (!copy || copy->is_complete)
    return fail_transient("the pages of its shared window that went ahead are gone");
  const std::uint64_t used_bytes = copy->memory->used_bytes();
  FERRY_TRY(check_room(std::max(pass.used_bytes, used_bytes) - used_bytes, free_memory));
  FERRY_TRY(receive_pages(RemoteMemory::of_file(FERRY_TRY(copy->memory->open())),
                          NearMemory({}, {}), streams));
  copy->is_complete = pass.is_last;
  return pass.wants_receipt ? send_message(*streams.front(), true) : Result<>();
}

Result<GroupMemoryPtr> GroupMemoryArrival::find_complete(std::uint64_t name) {
  const auto copy = find_or_add(name);
  if (!copy || !copy->is_complete) return fail_transient("its shared window has not arrived");
  return copy->memory;
}

}  // namespace ferry::image
