// Looks up the nodes' names for the job's spec, so that the job can do without a name server later.
#pragma once

#include <map>

#include "net/socket.h"

namespace ferry::cli {

class NodeAddresses {
 public:
  // A name that cannot be found is no failure here: the dial to that node reports it.
  NodeAddresses(net::Loop& loop, std::vector<protocol::NodeSpec>& nodes,
                const protocol::AgentOptions& agents, std::function<void(Result<>)> done);

 private:
  void look_up_more();
  void finish();

  net::Loop& loop_;
  const protocol::AgentOptions& agents_;
  NodeId next_ = 0;
  std::vector<protocol::NodeSpec>& nodes_;
  std::function<void(Result<>)> done_;
  std::map<NodeId, net::Pending> lookups_;
  net::Timer limit_;
};

}  // namespace ferry::cli
