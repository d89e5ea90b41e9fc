// Offers a job to a range of nodes. It contacts a few nodes, and each of them forwards the offer to
// a part of the range. Destroying it before start() frees all the nodes.
#pragma once

#include <list>

#include "agent/request.h"

namespace ferry::agent {

// The first node of each branch is called, and passes the call on to the rest of it.
std::vector<protocol::NodeRange> branches_of(protocol::NodeRange nodes);
int levels_below(protocol::NodeRange branch);

class Offering {
 public:
  // `done` is called once: when all nodes have accepted, or with an error that names a node that
  // has not.
  Offering(net::Loop& loop, const protocol::JobSpec& spec, const net::Key& root_key,
           protocol::NodeRange nodes, std::function<void(Result<>)> done);

  void start();

 private:
  struct Branch {
    Branch(net::Loop& loop, protocol::NodeRange range) : nodes(range), retry(loop) {}
    protocol::NodeRange nodes;
    net::Timer retry;
    net::Packets packets = net::Packets::usual;
    net::Pending asking;
    Instant answer_due;
    std::shared_ptr<net::Connection> accepted;
  };

  void offer(Branch& branch);
  void hear(Branch& branch, Result<Response> answer);
  void finish_if_all_accepted();
  void finish(Result<> outcome);

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  net::Credentials credentials_;
  net::Signature permit_;
  std::function<void(Result<>)> done_;
  Instant timeout_at_;
  net::Timer first_check_;
  std::list<Branch> branches_;
};

}  // namespace ferry::agent
