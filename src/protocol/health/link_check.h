// Decides whether this node's own link is bad. A bad path has two ends, so a round takes three
// probes: from this node to two peers, and between those peers as the reference. The round is bad
// only if both of this node's paths are far worse than the reference. Each round takes other peers.
//
// A check is a series of rounds. It starts when the job waits for the network and this node's ranks
// get less done than at the last check, so a steady job is seldom probed.
#pragma once

#include <vector>

#include "protocol/health/messages.h"

namespace ferry::protocol::health {

class LinkCheck {
 public:
  struct Sample {
    double waiting = 0;        // of this node
    double least_waiting = 0;  // of all nodes
    double least_waiting_now = 0;
    double traffic = 0;  // as in find_defect()
  };
  struct Probe {  // on_result()
    NodeId from = 0;
    NodeId to = 0;
  };

  // `others` are the nodes on other hosts, in a ring that starts after this node. With fewer than
  // two, nothing is ever probed.
  LinkCheck(NodeId self, std::vector<NodeId> others) : self_(self), others_(std::move(others)) {}

  [[nodiscard]] std::optional<Probe> on_sample(const Sample& sample, Instant now);
  [[nodiscard]] std::optional<Probe> on_result(NodeId from, const LinkProbeResult& result,
                                               Instant now);
  void reset() { *this = LinkCheck(self_, std::move(others_)); }

  // The evidence as text for the user, if the link is bad and the job waits for the network.
  std::optional<std::string> finding() const;
  bool was_ever_well() const { return was_ever_well_; }

  // These need a finding: the node that a spare should probe, and whether its result is good.
  NodeId peer_for(NodeId spare) const;
  bool is_cured_by(const LinkQuality& spare) const;

 private:
  struct Round {
    NodeId first = 0;
    NodeId second = 0;
    std::vector<LinkQuality> results;  // to the first, to the second, and between them

    LinkQuality own() const { return better_of(results[0], results[1]); }
    const LinkQuality& reference() const { return results[2]; }
  };
  struct Check {
    std::vector<NodeId> peers;  // others_, without those that a probe could not reach
    std::size_t rounds = 0;     // those begun; at most rounds_max
    int bad_rounds = 0;
    int good_rounds = 0;
    std::optional<LinkQuality> sound_reference;  // of the last bad round
  };
  struct Finding {
    std::string defect;
    Round round;  // the last bad one; it has all three results
  };

  bool waits_for_network() const;
  bool is_check_due(Instant now) const;
  std::optional<Probe> begin_round(Instant now);
  Probe awaited() const;
  void judge(Round round, Instant now);
  void end_check(Instant now);

  NodeId self_;
  std::vector<NodeId> others_;
  Sample sample_;
  double usual_working_ = 1;  // the most that 1 - waiting has been since the last check began
  std::optional<Check> check_;
  std::optional<Round> round_;  // only within a check; it awaits one probe
  Instant probe_ends_;          // when that probe counts as failed
  Instant next_round_;          // no round, and no check, starts earlier
  Instant next_routine_check_ = never;
  std::optional<Finding> finding_;  // a single good round clears it
  bool was_ever_well_ = false;      // cleared only by reset()
};

}  // namespace ferry::protocol::health
