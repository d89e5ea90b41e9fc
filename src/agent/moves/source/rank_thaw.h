// Ends the work on a rank that stays, and lets its process go, even if that work hangs.
#pragma once

#include "agent/moves/source/rank_work.h"

namespace ferry::agent {

class RankThaw {
 public:
  // `done` is called once.
  RankThaw(RankWork& work, std::weak_ptr<image::Checkpointer> checkpointer, net::Task done);

 private:
  void thaw_beside_hang(const Error& hang);
  void finish();

  RankWork& work_;
  std::weak_ptr<image::Checkpointer> checkpointer_;
  net::Task done_;
  net::Timer timer_;
  std::optional<net::Worker> other_thread_;  // only if the rank's own hangs
};

}  // namespace ferry::agent
