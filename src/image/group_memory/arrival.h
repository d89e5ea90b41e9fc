// The copies of a group's memory that one arriving rank takes part in. Each rank of a transfer has
// one of these, on a thread of its own, and they find the same copy by its name. A copy is freed with
// the last that has used it.
#pragma once

#include <set>

#include "image/group_memory/pass.h"
#include "image/transfer.h"

namespace ferry::image {

class GroupMemoryArrival {
 public:
  Result<> receive(const GroupMemoryPass& pass, Streams streams, const FreeMemory& free_memory);

  // An error unless its last pass has come, through any rank.
  Result<GroupMemoryPtr> find_complete(std::uint64_t name);

 private:
  struct Copy;
  std::shared_ptr<Copy> find_or_add(std::uint64_t name, GroupMemoryPtr memory = nullptr);

  std::set<std::shared_ptr<Copy>> copies_;
};

}  // namespace ferry::image
