// The memory of each rank's link::Inbox. The agent keeps it, to give it to both ends of each new
// link.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/fd.h"
#include "protocol/report.h"

namespace ferry::agent {

using InboxMemory = std::shared_ptr<const Fd>;
Result<InboxMemory> make_inbox_memory();

class Inboxes {
 public:
  // Each MPI program of a rank has its own, since one that has ended may leave blocks taken.
  Result<InboxMemory> of(Rank rank, std::uint32_t program);
  void on_rank_change(Rank rank, const std::optional<protocol::RankReport>& report);

 private:
  // A call may be parked for a rank that has yet to arrive. Its line alone then keeps the memory.
  struct Entry {
    std::weak_ptr<const Fd> memory;
    InboxMemory while_rank_is_here;
  };
  std::map<std::pair<Rank, std::uint32_t>, Entry> by_rank_and_program_;
};

}  // namespace ferry::agent
