// The memory that the ranks of one transfer share, at their source. It travels once, on the streams
// of one of them. Each call blocks, and meets a Restorer that is receiving.
#pragma once

#include "image/group_memory/pass.h"
#include "image/transfer.h"

namespace ferry::image {

class GroupMemoryDeparture {
 public:
  using Holders = std::vector<std::shared_ptr<GroupMemoryHoldings>>;  // of the ranks that leave

  GroupMemoryDeparture();
  ~GroupMemoryDeparture();

  // While the ranks run: sends the pages of large memories that seem to stay unchanged.
  Result<> send_ahead(const Holders& holders, Streams streams, PrecopyProgress& progress);

  // Once all are stopped, and before any is sent. An error if another rank holds one of them too.
  Result<> send_rest(const Holders& holders, Streams streams);

 private:
  class Copy;
  Result<Copy*> copy_of(const GroupMemoryPtr& memory);

  std::map<GroupMemoryId, std::unique_ptr<Copy>> copies_;
};

}  // namespace ferry::image
