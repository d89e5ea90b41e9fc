// Lets a rank that has committed run here: takes its locks over, lets its threads go, and makes it
// one of this node's ranks.
#pragma once

#include "agent/moves/destination/arrival_work.h"

namespace ferry::agent {

class RankRelease {
 public:
  explicit RankRelease(ArrivalWork& work);

  void on_resumed(const protocol::Resumed& resumed);
  bool is_adopted() const { return is_adopted_; }

 private:
  void announce_shared_locks();
  void fail_release(const Error& error);
  void adopt();
  void confirm();

  ArrivalWork& work_;
  MoveContext& node_;
  bool is_adopted_ = false;
  bool is_confirmed_ = false;
  std::uint32_t control_messages_ = 0;
  net::Timer timer_;
};

}  // namespace ferry::agent
