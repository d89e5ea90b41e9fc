// Detects a path that delivers small packets and loses large ones, and clamps the MSS of that path.
// There are two symptoms:
// - The copy of a rank is lost, while the heartbeat of the move gets through.
// - Links connect but carry no frame, again and again: TCP gives up, and the rank dials again.
//
// A rank dials only to greet, or while it has unacknowledged frames. So a healthy peer answers with
// the same count of frames at most twice in a row.
//
// If links have another path, they take that instead.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "base/time.h"
#include "protocol/directory/actions.h"
#include "protocol/job_spec.h"

namespace ferry::protocol::directory {

class MtuBlackholeDetector {
 public:
  enum class CopySample : std::uint8_t { delivering, losing, timed_out };
  struct Copy {
    NodeId destination = 0;
    bool mss_clamped = false;  // when its streams were opened
    Duration losing_for{};
    std::uint64_t sent_bytes = 0;  // on all its streams, at the last sample
    Duration starved_for{};        // how long a stream has been losing while the others delivered

    // On a congested link one stream can starve while the others deliver.
    CopySample sample(bool any_stream_is_losing, std::uint64_t bytes);
  };

  MtuBlackholeDetector(const JobSpec& spec, NodeId self, Actions& actions)
      : spec_(spec), self_(self), actions_(actions) {}

  // Returns whether the link before this one has carried nothing.
  bool on_welcome(const Call& call, std::uint64_t received, Instant now, bool has_fallback = false);
  void forget(Rank caller);  // the rank is in a move, and will dial to greet
  Copy begin_copy(NodeId destination) const {
    return {destination, mss_clamped_.contains(destination)};
  }
  // True if the copy must restart with a clamped MSS.
  bool on_copy_sample(Copy& copy, CopySample sample);
  std::size_t watched_pairs() const { return stalls_.size(); }

 private:
  struct Stall {
    Location callee;                 // a new location resets the entry
    std::uint64_t received = 0;      // in the last Welcome; a new count resets the entry
    Instant last_welcome;            // the entry is dropped after timeouts::stalled_link_life_max
    std::uint32_t silent_links = 0;  // links in a row that have carried no frame
    bool has_fallback = false;       // of the last link's path; a change resets the entry
  };

  void forget_old_links(Instant now);
  void clamp_mss(NodeId node, std::string_view symptom);

  const JobSpec& spec_;
  NodeId self_;
  Actions& actions_;
  std::map<std::pair<Rank, Rank>, Stall> stalls_;  // by caller and callee
  Instant next_sweep_;                             // when old entries of stalls_ are next dropped
  std::set<NodeId> mss_clamped_;                   // only grows; each node is reported once
};

}  // namespace ferry::protocol::directory
