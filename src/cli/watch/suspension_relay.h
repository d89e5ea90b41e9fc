// Agents in a container may lack squeue, so this tells their root of a suspended allocation.
#pragma once

#include "cli/reach.h"
#include "scheduler/queue.h"

namespace ferry::cli {

class SuspensionRelay {
 public:
  SuspensionRelay(net::Loop& loop, const protocol::JobSpec& spec, const Contact& contact);

 private:
  void poll();
  void tell_root(std::span<const scheduler::Suspended> suspensions);

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  const Contact& contact_;
  net::Pending question_;
  net::Pending call_;
  net::Timer timer_;
};

}  // namespace ferry::cli
