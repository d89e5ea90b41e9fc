// This node's place in the tree of agents, which carries reports up and the job's end down.
#pragma once

#include "agent/context.h"
#include "protocol/report.h"

namespace ferry::agent {

class Tree {
 public:
  struct Handlers {
    std::function<protocol::NodeReport()> own_report;
    std::function<void(int)> on_signal;                        // for every rank, once
    std::function<void(const protocol::Verdict&)> on_verdict;  // end the ranks, then call leave()
    std::function<void(NodeId)> on_absent;  // at the root, now and then: offer that node the job
  };

  Tree(Context& context, Handlers handlers);
  ~Tree();

  // own_report() is read at every heartbeat; this sends it at once.
  void report_now();

  void stop_job(protocol::Verdict verdict);

  // After the verdict, with the ranks gone and their output settled: `done` is called when no
  // other node needs this one any more, or has been waited for long enough.
  void leave(net::Task done);

  // What the root knows of each node, by number. Two messages, repeated until it is answered.
  void survey(std::function<void(std::vector<protocol::NodeView>)> done);

  // What the root knows of one rank. The answer may never come; ask again.
  struct Whereabouts {
    Location location;
    bool exited = false;
  };
  void locate(Rank rank, std::function<void(Whereabouts)> done);

  // Hands over every duty in the tree. `done` is called when this node relays for nobody, is not
  // the root, and the root has heard that it is drained. rejoin() undoes it.
  void retire(net::Task done);
  void rejoin();
};

}  // namespace ferry::agent
