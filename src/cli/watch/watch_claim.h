// Keeps a job to one `ferry watch`. Each `ferry attach` starts one, since it cannot know whether
// the last launcher's host still runs.
#pragma once

#include "base/random.h"
#include "cli/reach.h"

namespace ferry::cli {

class WatchClaim {
 public:
  // `on_needless` is called when another watch has proved to be alive. With `takes_over` that never
  // happens. An agent that has just become the one to ask knows of no claim, so a grant counts only
  // after `probation`, in which a watch that acts already has called there too.
  WatchClaim(net::Loop& loop, const Contact& contact, bool takes_over, Duration probation,
             net::Task on_needless);

  bool is_granted() const { return is_granted_; }

 private:
  void claim();
  void hear(bool is_granted);

  net::Loop& loop_;
  const Contact& contact_;
  bool takes_over_;
  Duration probation_;
  net::Task on_needless_;
  Instant granted_since_ = never;
  std::uint64_t id_ = random_number();
  bool is_granted_ = false;                // as the job last said
  std::optional<Instant> declined_since_;  // set while every claim since has been declined
  net::Pending call_;
  net::Timer timer_;
};

}  // namespace ferry::cli
