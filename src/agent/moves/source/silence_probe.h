// Tells which end is at fault when a destination falls silent. It connects to the ports of the
// destination and of other nodes, which their kernels answer however busy the agents are.
#pragma once

#include "agent/moves/source/transfer_context.h"

namespace ferry::agent {

class SilenceProbe {
 public:
  explicit SilenceProbe(const TransferContext& transfer);  // tells the machine of its results

 private:
  void dial(NodeId node);
  bool may_blame_own_link() const;

  const TransferContext& transfer_;
  std::vector<net::Pending> dials_;
  bool is_answered_ = false;  // by any node
  net::Timer timer_;
};

}  // namespace ferry::agent
