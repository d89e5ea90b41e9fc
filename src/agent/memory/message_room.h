// How much memory a rank may still fill with messages that its program has not received.
#pragma once

#include <functional>
#include <map>

#include "agent/tree/tree.h"

namespace ferry::agent {

class MessageRoom {
 public:
  MessageRoom(const Context& context, Tree& tree);

  // For a rank that holds its senders back. The user is told once if there is none, or if a rank
  // has long had all that it may take.
  std::uint64_t bytes_for(Rank rank, bool stands_still);

 private:
  Tree& tree_;
  std::function<std::uint64_t()> available_bytes_;
  std::map<Rank, Instant> asked_at_;  // of late
  std::uint64_t free_bytes_ = 0;
  Instant measured_at_ = Instant::min();
  bool has_told_ = false;
};

}  // namespace ferry::agent
