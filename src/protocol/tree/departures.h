// The nodes that are known to have no agent of the job any more. Silence never shows that, but an
// answer from the node's address or from the scheduler does.
#pragma once

#include <map>

#include "protocol/tree/messages.h"
#include "protocol/tree/timing.h"

namespace ferry::protocol::tree {

// What has become of the agent of a node that is out of touch.
enum class Finding : std::uint8_t {
  unknown,  // there was no answer, or the agent lives
  refused,  // the node's kernel says that nothing listens at the agent's ports, TCP and UDP
  left,     // the agent at that port does not serve the job
  down,     // the scheduler has given the node up
};

class Departures {
 public:
  explicit Departures(const Timing& timing) : timing_(timing) {}

  // Whether it is time to ask about the node. If so, the question counts as asked.
  bool take_turn(NodeId node, Instant now);
  void note(NodeId node, Finding finding, Instant now);
  void forget(NodeId node) { nodes_.erase(node); }  // it has given a sign of life
  void forget_if(const auto& lives) {
    std::erase_if(nodes_, [&](const auto& entry) { return lives(entry.first); });
  }

  Finding proof_for(NodeId node) const;  // `unknown` unless the node's agent is gone
  std::optional<Instant> first_sign_for(NodeId node) const;
  bool rests_on_refusals() const;

 private:
  struct Node {
    Instant next_question{};
    std::optional<Instant> refusing_since;  // set while every finding since has been `refused`
    std::optional<Instant> first_sign;      // set while no finding since has been `unknown`
    Finding proof = Finding::unknown;
  };

  const Timing& timing_;
  std::map<NodeId, Node> nodes_;  // only nodes that are out of touch
};

}  // namespace ferry::protocol::tree
