// Memory that several ranks of a host share, as that host holds it (journal/shared-windows.md). The
// ranks only map it. It is no part of any rank's image, and travels once for all its holders.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "base/fd.h"

namespace ferry::image {

using GroupMemoryId = std::uint64_t;  // the same on every host

// Of a mapping with this name in /proc/PID/maps. Nothing if it maps something else.
std::optional<GroupMemoryId> group_memory_id_in(std::string_view name);

class GroupMemory {
 public:
  // A memfd of zeros, whose size nobody can change.
  static Result<std::shared_ptr<GroupMemory>> create(GroupMemoryId id, std::uint64_t bytes);
  GroupMemory(GroupMemoryId id, std::uint64_t bytes, Fd file)
      : id_(id), bytes_(bytes), file_(std::move(file)) {}
  ~GroupMemory();

  GroupMemoryId id() const { return id_; }
  std::uint64_t bytes() const { return bytes_; }  // whole pages
  std::uint64_t used_bytes() const;
  std::size_t holder_count() const { return holder_count_; }
  Result<Fd> open() const;

 private:
  friend class GroupMemoryHoldings;

  const GroupMemoryId id_;
  const std::uint64_t bytes_;
  Fd file_;
  std::atomic<std::size_t> holder_count_ = 0;
};
using GroupMemoryPtr = std::shared_ptr<GroupMemory>;

// Those that one rank has been given and has not released. Any thread may call.
class GroupMemoryHoldings {
 public:
  ~GroupMemoryHoldings() { release_all(); }

  void add(const GroupMemoryPtr& memory);
  void release(GroupMemoryId id);
  void release_all();

  GroupMemoryPtr find(GroupMemoryId id) const;  // null if it is not held
  Result<Fd> open(GroupMemoryId id) const;
  std::vector<GroupMemoryPtr> list() const;
  bool is_empty() const;

  struct Size {
    std::uint64_t used_bytes = 0;
    std::uint64_t share_bytes =
        0;  // its equal share of those, so a sum over ranks counts them once
    std::uint64_t most_mapped_bytes = 0;  // at any one time on this host
  };
  Size size() const;

 private:
  mutable std::mutex mutex_;
  std::map<GroupMemoryId, GroupMemoryPtr> held_;
  std::uint64_t mapped_bytes_ = 0;  // the sum over held_
  std::uint64_t most_mapped_bytes_ = 0;
};

}  // namespace ferry::image
