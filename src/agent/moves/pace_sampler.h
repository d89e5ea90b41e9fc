// Reads the clocks of this node's ranks again and again, for a drain's planner.
#pragma once

#include "agent/moves/move_context.h"
#include "protocol/drain/pace.h"

namespace ferry::agent {

class PaceSampler {
 public:
  using OnSample = std::function<void(protocol::drain::PaceSample)>;

  PaceSampler(const MoveContext& node, OnSample on_sample);

 private:
  void sample();

  const MoveContext& node_;
  OnSample on_sample_;
  net::Timer timer_{node_.context.loop};
  // A rank's memory may be locked for long.
  net::Worker worker_{node_.context.loop, net::ThreadStart::with_first_work};
};

}  // namespace ferry::agent
