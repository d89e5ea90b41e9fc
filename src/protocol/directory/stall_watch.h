// Notices a path that lets a link be made and then carries no frame. One that loses only large
// packets does that, without end: TCP gives the link up, and the rank dials again.
//
// A rank dials only to greet, or while it has frames that are not acknowledged. So a healthy peer
// welcomes it with the same count of frames at most twice in a row.
#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "protocol/directory/actions.h"
#include "protocol/job_spec.h"

namespace ferry::protocol::directory {

class StallWatch {
 public:
  StallWatch(const JobSpec& spec, NodeId self, Actions& actions)
      : spec_(spec), self_(self), actions_(actions) {}

  void on_welcome(const Call& call, std::uint64_t received, Instant now);
  void forget(Rank caller);  // it is in a move, and will greet
  void take_for_narrow(NodeId node, std::string_view symptom);
  bool is_narrow(NodeId node) const { return narrow_.contains(node); }
  std::size_t watched_pairs() const { return stalls_.size(); }

 private:
  struct Stall {
    Location callee;
    std::uint64_t received = 0;
    Instant last_welcome;
    std::uint32_t barren_links = 0;
  };

  void forget_old_links(Instant now);

  const JobSpec& spec_;
  NodeId self_;
  Actions& actions_;
  std::map<std::pair<Rank, Rank>, Stall> stalls_;  // by caller and callee
  Instant next_sweep_;
  std::set<NodeId> narrow_;
};

}  // namespace ferry::protocol::directory
