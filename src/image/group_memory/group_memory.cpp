#include "image/group_memory/group_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <ranges>

#include "base/detached.h"
#include "image/trace/stub.h"

namespace ferry::image {
namespace {

constexpr std::string_view memfd_prefix = "/memfd:";
constexpr std::string_view name_prefix = "ferry-group-memory-";

// The kernel frees this much within milliseconds.
constexpr std::uint64_t freed_at_once_bytes_max = 16 * mebibyte;

}  // namespace

std::optional<GroupMemoryId> group_memory_id_in(std::string_view name) {
  for (const std::string_view prefix : {memfd_prefix, name_prefix}) {
    if (!name.starts_with(prefix)) return std::nullopt;
    name.remove_prefix(prefix.size());
  }
  GroupMemoryId id = 0;
  if (std::from_chars(name.begin(), name.end(), id).ec != std::errc()) return std::nullopt;
  return id;
}

Result<GroupMemoryPtr> GroupMemory::create(GroupMemoryId id, std::uint64_t bytes) {
  bytes += -bytes % page_bytes;
  const std::string name = fmt::format("{}{}", name_prefix, id);
  Fd file(memfd_create(name.c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.get(), static_cast<off_t>(bytes)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) != 0)
    return fail_errno("the agent cannot make {} bytes of shared memory (see ulimit -f)", bytes);
  return std::make_shared<GroupMemory>(id, bytes, std::move(file));
}

// The last close frees the pages. That can take seconds, and the caller may be an event loop.
GroupMemory::~GroupMemory() {
  if (used_bytes() > freed_at_once_bytes_max)
    std::ignore = run_detached([file = std::move(file_)] {});  // which closes it in any case
}

std::uint64_t GroupMemory::used_bytes() const {
  struct stat status{};
  fstat(file_.get(), &status);
  return static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
}

Result<Fd> GroupMemory::open() const {
  Fd copy(fcntl(file_.get(), F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail_errno("the agent cannot open shared memory");
  return copy;
}

void GroupMemoryHoldings::add(const GroupMemoryPtr& memory) {
  const std::scoped_lock lock(mutex_);
  if (!held_.emplace(memory->id(), memory).second) return;
  ++memory->holder_count_;
  mapped_bytes_ += memory->bytes();
  most_mapped_bytes_ = std::max(most_mapped_bytes_, mapped_bytes_);
}

void GroupMemoryHoldings::release(GroupMemoryId id) {
  const std::scoped_lock lock(mutex_);
  const auto found = held_.extract(id);
  if (found.empty()) return;
  --found.mapped()->holder_count_;
  mapped_bytes_ -= found.mapped()->bytes();
}

void GroupMemoryHoldings::release_all() {
  for (const GroupMemoryPtr& memory : list()) release(memory->id());
}

GroupMemoryPtr GroupMemoryHoldings::find(GroupMemoryId id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = held_.find(id);
  return found != held_.end() ? found->second : nullptr;
}

Result<Fd> GroupMemoryHoldings::open(GroupMemoryId id) const {
  const GroupMemoryPtr memory = find(id);
  if (!memory) return fail("it has mapped a shared window that it has freed");
  return memory->open();
}

std::vector<GroupMemoryPtr> GroupMemoryHoldings::list() const {
  const std::scoped_lock lock(mutex_);
  const auto all = std::views::values(held_);
  return {all.begin(), all.end()};
}

bool GroupMemoryHoldings::is_empty() const {
  const std::scoped_lock lock(mutex_);
  return held_.empty();
}

GroupMemoryHoldings::Size GroupMemoryHoldings::size() const {
  const std::scoped_lock lock(mutex_);
  Size size{.most_mapped_bytes = most_mapped_bytes_};
  for (const auto& [id, memory] : held_) {
    const std::uint64_t bytes = memory->used_bytes();
    size.used_bytes += bytes;
    size.share_bytes += bytes / memory->holder_count();
  }
  return size;
}

}  // namespace ferry::image
