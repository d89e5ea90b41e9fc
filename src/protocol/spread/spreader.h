// Moves ranks off a crowded node once another node has room for them.
//
// A node is crowded if it runs more ranks than its share: the most that any node started with, or
// its slots if those are fewer. Each crowded node decides for its own ranks. A move goes only to a
// node that then has fewer ranks than the crowded one had, so ranks do not go to and fro.
//
// All crowded nodes share the empty ones out by one rule, from the same view, so they move at once.
//
// Ranks move by whole groups. Those that began on one node move together if they can, even if they
// are independent.
#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>
#include <variant>

#include "protocol/job_spec.h"
#include "protocol/view.h"

namespace ferry::protocol::spread {

// What the driver sees of its node at the time of an event.
struct NodeState {
  struct Resident {
    Rank rank = 0;
    bool must_stay = false;  // the user has put it here, or it cannot move
  };
  std::vector<Resident> running;
  bool is_idle = false;        // open, with no order or move, and in touch with every rank
  std::uint64_t openings = 0;  // how often nodes of the job have rejoined or been undrained
};

class Spreader {
 public:
  struct RequestClusterView {};  // on_cluster_view()
  struct Move {                  // on_move_ended()
    std::vector<Rank> ranks;
    NodeId to = 0;
  };
  using Action = std::variant<RequestClusterView, Move>;

  Spreader(const JobSpec& spec, NodeId self);  // `spec` must outlive it

  bool is_crowded(std::size_t running) const { return running > share_of(self_); }

  void check(const NodeState& node, Instant now);  // every timeouts::spread_check_interval
  void on_cluster_view(std::span<const NodeView> nodes, const NodeState& node, Instant now);
  void on_move_ended(bool arrived, Instant now);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }

 private:
  struct Candidate {
    NodeId node = 0;
    Incarnation incarnation = 0;
    bool is_contested = false;  // another group comes first there
  };
  struct Vacancy {
    Incarnation incarnation = 0;
    Instant since;
  };
  struct Failure {
    Incarnation incarnation = 0;
    Duration delay{};
    Instant until;
  };

  std::size_t share_of(NodeId node) const;
  std::vector<std::vector<Rank>> movable_groups(const NodeState& node) const;
  bool has_room(const NodeView& view, std::size_t count, std::size_t running, Instant now) const;
  void note_vacancies(std::span<const NodeView> nodes, std::size_t running, Instant now);
  std::vector<NodeId> find_best(std::span<const NodeView> nodes, std::span<const Rank> group,
                                std::size_t running, Instant now) const;
  std::set<NodeId> find_guests(std::span<const NodeView> nodes) const;
  Candidate share_out(std::span<const NodeView> nodes, std::vector<NodeId> best, NodeId own) const;
  void propose(Candidate candidate, std::vector<Rank> group, Instant now);

  const JobSpec& spec_;
  const NodeId self_;
  const std::size_t most_at_launch_;
  std::uint64_t openings_ = 0;  // as last seen
  Instant next_view_;
  Duration view_interval_{};  // grows while no node has room; 0 after an opening
  bool awaits_view_ = false;
  std::optional<Candidate> moving_;  // no view is requested meanwhile
  // The nodes with room in every view since a time after which this node has been idle, but for its
  // own moves, and no node has had a drain.
  std::map<NodeId, Vacancy> vacancies_;
  std::map<NodeId, Failure> failures_;  // the last failed move to each node
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::spread
