// The memory that ranks share who leave for one host together. Each memory travels once, with the
// first of them to get to it. Each rank's thread may call, and each call blocks.
#pragma once

#include "base/random.h"
#include "image/group_memory/messages.h"
#include "image/transfer.h"

namespace ferry::image {

// An error if these ranks hold a memory that another holds too. Their host must check this once all
// are stopped, and before it sends any. It must then commit all of them or none.
Result<> check_no_holder_stays(std::span<const std::shared_ptr<GroupMemoryHoldings>> leaving);

class GroupMemoryDeparture {
 public:
  GroupMemoryDeparture();
  ~GroupMemoryDeparture();

  // While the ranks run: sends the pages of a large memory that seem to stay unchanged, unless
  // another rank does.
  Result<> send_ahead(const GroupMemory& memory, Streams streams, PrecopyProgress& progress);

  // For a stopped rank's image. Only the first caller gets a pass, and must then call send_rest().
  GroupMemoryState describe_frozen(const GroupMemory& memory);
  Result<> send_rest(const GroupMemory& memory, Streams streams);

 private:
  struct Copy;
  Copy& copy_of(const GroupMemory& memory);
  GroupMemoryState describe(const GroupMemory& memory, bool begins_pass);

  const std::uint64_t id_ = random_number();
  std::mutex mutex_;
  std::map<GroupMemoryId, std::unique_ptr<Copy>> copies_;
};

}  // namespace ferry::image
