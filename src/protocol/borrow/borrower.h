// Decides when a job asks for a machine, which place that gets, and when a node is given back.
//
// It goes by the job's views alone, so another `ferry watch` can take over at any time. Its driver
// calls take_actions() after every event, and keeps the spec up to date.
#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>
#include <variant>

#include "protocol/job_spec.h"
#include "protocol/view.h"

namespace ferry::protocol::borrow {

// Each action names the event that answers it, if one does.
struct Ask {  // on_offer() or on_refusal()
  std::string role;
  NodeId node = 0;   // whose terms the machine is to have; its place may be vacant by now
  std::string name;  // of the machine that leaves, or has left
};
struct Withdraw {  // the role needs no machine any more
  std::string role;
};
struct Join {  // on_joined(), or on_refusal() if that fails
  std::string role;
  NodeId like = 0;
  NodeId place = 0;
  std::string name;  // as in Ask
};
struct GiveBack {  // on_give_back_ended()
  NodeId node = 0;
};
struct Retire {  // drains a borrowed machine that nobody needs, which is then given back
  NodeId node = 0;
  bool is_unfit = false;  // it cannot take its role's ranks
};
struct Tell {
  std::string line;
};
using Action = std::variant<Ask, Withdraw, Join, GiveBack, Retire, Tell>;

class Borrower {
 public:
  // With `keeps_drained`, a drained node stays in the job unless it has an allocation to
  // itself, or another machine has its role or is wanted for it. `spec` must outlive this.
  Borrower(const JobSpec& spec, bool keeps_drained) : spec_(spec), keeps_drained_(keeps_drained) {}

  void on_view(std::span<const NodeView> views, Instant now);
  void on_offer(const std::string& role);
  // An empty reason says that the machine may yet be on its way.
  void on_refusal(const std::string& role, const std::string& reason, Instant now);
  void on_joined(const std::string& role, Instant now);
  void on_give_back_ended(NodeId node, Instant now);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }

 private:
  struct Wish {
    NodeId node = 0;
    std::string name;
    Instant since;
    Instant next_ask;             // never while an Ask or a Join is under way
    std::optional<NodeId> place;  // kept for it, from the first Ask on
    bool has_told = false;        // that no machine has come
  };

  // A node that is of no use to the job.
  struct Idle {
    Generation machine = 0;
    bool is_open = false;
    Instant due;       // never while a GiveBack is under way
    Duration delay{};  // after the last that has failed
  };

  using Views = std::span<const NodeView>;
  using Roles = std::map<std::string, std::vector<NodeId>>;  // with their vacant places

  std::optional<NodeId> find_need(std::span<const NodeId> nodes, Views views, bool crowded) const;
  bool has_taken_others_machine(NodeId first, Views views) const;
  void follow_wish(const std::string& role, std::optional<NodeId> need, Instant now);
  std::optional<NodeId> choose_place(const std::string& role) const;
  void review(NodeId node, std::span<const NodeId> role, Views views, bool crowded, Instant now);

  const JobSpec& spec_;
  const bool keeps_drained_;
  // A script's later runs need a machine with the files of each role, even if a spare has its
  // ranks.
  const bool fills_roles_ =
      !std::ranges::all_of(spec_.nodes, &std::string::empty, &NodeSpec::allocation);
  const std::set<NodeId> first_nodes_{spec_.first_nodes.begin(), spec_.first_nodes.end()};
  std::map<std::string, Wish> wishes_;  // by role
  std::map<NodeId, Idle> idle_;
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::borrow
