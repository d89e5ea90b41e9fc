// Tells the job that this node will miss its deadline, and sends --late-signal.
#pragma once

#include "agent/context.h"
#include "agent/tree/tree.h"
#include "protocol/drain/lateness.h"

namespace ferry::agent {

class LateWarning {
 public:
  using Standing = protocol::drain::Lateness::Standing;

  // `look_again` is to cause a call of advance().
  LateWarning(Context& context, Tree& tree, net::Task look_again)
      : context_(context), tree_(tree), look_again_(std::move(look_again)), timer_(context.loop) {}

  void on_deadline(Duration deadline, bool is_asked);
  void on_opening() { lateness_ = {}; }
  void advance(Standing standing);

  // Returns what it has said. `signal` may be 0.
  std::string warn(std::string reason, int signal);

 private:
  Context& context_;
  Tree& tree_;
  net::Task look_again_;
  protocol::drain::Lateness lateness_;
  net::Timer timer_;
};

}  // namespace ferry::agent
