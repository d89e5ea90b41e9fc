// Measures the paths to a drain's destinations before any state is sent, and finds a destination
// that is unreachable, or far slower than the source's link.
//
// A slow path has two ends, and only a comparison tells which is at fault. So the destinations are
// probed first. If one is silent, or so slow that another could save seconds, they are probed again
// side by side with the next candidates. The sum of those rates is what the source's link carries.
// A destination that still seems slow is probed once more alone, since drains that began a moment
// earlier may have been probing it as their candidate.
//
// A few lost packets make a short probe many times too slow. So one that would make the drain
// freeze ahead of other nodes is repeated, and the better one counts.
//
// Each destination is tried once, so a drain never goes back and forth.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"

namespace ferry::protocol::drain {

struct ProbePath {  // answered by on_probe()
  NodeId node = 0;
  std::uint64_t bytes_max = 0;
};
struct PathRate {
  double bytes_per_second = 0;
  bool is_network_bound = true;  // false if the network has mostly waited for either end
};
struct AvoidNode {  // in later placements, unless no other has room
  NodeId node = 0;
};
struct LeaveNode {  // abort the moves to it; it has been avoided
  NodeId node = 0;
  std::string reason;
};

// The most that a probe may send, to measure the path for a load.
std::uint64_t probe_bytes_for(std::uint64_t load_bytes);

class SpareTrial {
 public:
  using Action = std::variant<ProbePath, AvoidNode, LeaveNode>;

  struct Load {
    std::uint64_t bytes = 0;
    bool is_silent = false;  // the destination has been asked, and has answered no move
  };
  struct Input {
    std::map<NodeId, Load> loads;    // of the moves that have not begun to freeze
    std::vector<NodeId> candidates;  // other nodes that could take the ranks
    double link_limit = 0;  // in bytes a second, by the source's interfaces or a cap; 0 if unknown
    bool has_deadline = false;
    bool may_compare = true;  // for speed; false if there is no time, or no link
    bool wants_second_probe =
        false;  // the rates so far leave no time, but one more round does no harm
  };

  void advance(const Input& input, Instant now);

  void on_probe(NodeId node, std::optional<PathRate> found);  // nothing if the probe has failed

  // Meanwhile the moves send nothing, which would distort the probes, and do not freeze.
  bool is_under_way() const { return step_ != Step::idle; }

  // The bytes a second at which these loads leave, as the slowest path sets it. Nothing if no path
  // has been measured.
  std::optional<double> rate_for(const std::map<NodeId, Load>& loads) const;

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }

 private:
  enum class Step : std::uint8_t { idle, measuring, measuring_again, comparing, confirming };

  void begin(const Input& input, Instant now);
  void measure(const Input& input, Step step, Instant now);
  void end_measuring(const Input& input, Instant now);
  void compare(const Input& input, std::uint64_t bytes_max, Instant now);
  void judge(const Input& input, Instant now);
  std::string find_fault(NodeId node, const Input& input) const;
  bool is_worth_a_change(NodeId node, double seconds_saved) const;
  bool seems_slow(NodeId node, const Input& input) const;
  bool is_no_better(NodeId candidate, NodeId left) const;
  double best_candidate_rate() const;
  void probe(NodeId node, std::uint64_t bytes_max);

  Step step_ = Step::idle;
  Instant step_ends_;                       // even if probes are unanswered
  std::set<NodeId> on_trial_;               // destinations; empty exactly while idle
  std::set<NodeId> tried_;                  // those that have been on trial; only grows
  std::set<NodeId> candidates_;             // of the last comparison
  std::set<NodeId> unanswered_;             // at most one probe of a node is under way
  std::set<NodeId> host_bound_;             // a probe of theirs was not network-bound
  std::map<NodeId, double> rates_;          // the best that each path has shown; above zero
  std::map<NodeId, double> side_by_side_;   // the rates of the last comparison
  std::map<NodeId, Instant> silent_since_;  // destinations that have not answered their moves
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::drain
