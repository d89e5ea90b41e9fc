// A role is one node of the launch, together with the machines that are borrowed in its place.
//
// - A role asks for one machine at a time: when a drain of its node waits for one, or when it has
//   none in use while other nodes are crowded or the job is to keep every role filled.
// - The request is repeated at growing intervals, and withdrawn when the need has passed. The user
//   hears of the first refusal only.
// - A machine is given back only after it has been out of use for a while. One that was borrowed
//   for a drain that is called off, or that goes on waiting beside it, is drained first.
// - The hosts of the batch script and of the launcher are never given back.
#include "protocol/borrow/borrower.h"

#include <fmt/format.h>

#include "base/timeouts/rejoin.h"
#include "protocol/borrow/roles.h"

namespace ferry::protocol::borrow {
namespace {

bool takes_ranks(const NodeView& view) {
  return view.in_touch && view.report.cordon == Cordon::open;
}

// A node that a roll has closed comes back.
bool is_in_use(const NodeView& view) {
  if (view.report.is_rolled || !view.report.ranks.empty()) return true;
  return view.in_touch && view.report.cordon != Cordon::drained;
}

}  // namespace

void Borrower::on_view(Views views, Instant now) {
  if (views.size() != spec_.node_count()) return;
  Roles roles;
  bool crowded = false;
  for (NodeId node = 0; node < views.size(); ++node) {
    const NodeSpec& machine = spec_.nodes[node];
    if (generation_of(views[node].report.incarnation) > machine.generation()) return;  // old spec
    if (!machine.role.empty()) roles[machine.role].push_back(node);
    crowded |= views[node].in_touch && views[node].report.running() > machine.slots;
  }
  for (const auto& [role, nodes] : roles) {
    follow_wish(role, find_need(nodes, views, crowded), now);
    for (const NodeId node : nodes) review(node, nodes, views, crowded, now);
  }
}

// Ranks that a deadline has crowded onto other nodes still want their machine.
std::optional<NodeId> Borrower::find_need(std::span<const NodeId> nodes, Views views,
                                          bool crowded) const {
  const auto is_free = [&](NodeId node) {
    return takes_ranks(views[node]) && views[node].report.running() == 0;
  };
  if (std::ranges::any_of(nodes, is_free)) return std::nullopt;
  for (const NodeId node : nodes) {
    if (views[node].in_touch && views[node].report.awaits_machine) return node;
  }
  // A new root has yet to hear of a node's ranks, and agents leave once the job has ended.
  std::size_t known_ranks = 0;
  for (const NodeView& view : views) known_ranks += view.report.ranks.size();
  const bool is_empty = std::ranges::none_of(nodes, [&](NodeId n) {
    return is_in_use(views[n]) ||
           (known_ranks < spec_.rank_count() && !views[n].in_touch && !spec_.nodes[n].is_vacant());
  });
  if (is_empty && first_nodes_.contains(nodes.front()) &&
      (crowded || fills_roles_ || has_taken_others_machine(nodes.front(), views)))
    return nodes.front();
  return std::nullopt;
}

// As before a deadline, or with --to. The files of two roles would meet there at the job's end.
bool Borrower::has_taken_others_machine(NodeId first, Views views) const {
  const auto began_there = [&](const RankSpan& span) {
    return spec_.first_nodes.at(span.first) == first;
  };
  for (NodeId node = 0; node < views.size(); ++node) {
    if (std::ranges::any_of(views[node].report.ranks, began_there) &&
        stands_for_first_node(spec_, node))
      return true;
  }
  return false;
}

void Borrower::follow_wish(const std::string& role, std::optional<NodeId> need, Instant now) {
  const auto known = wishes_.find(role);
  if (known != wishes_.end() && now < known->second.next_ask) return;
  if (!need) {
    if (wishes_.erase(role) > 0) actions_.emplace_back(Withdraw{role});
    return;
  }
  const NodeSpec& node = spec_.nodes[*need];
  const std::string& name = node.is_vacant() ? node.former.back().name : node.name;
  Wish& wish = wishes_[role];
  if (wish.name != name) wish = {*need, name, now, now};
  wish.place.reset();
  wish.place = choose_place(role);
  if (!wish.place) return;  // a node that has left has yet to be given back
  wish.next_ask = never;
  actions_.emplace_back(Ask{role, wish.node, wish.name});
}

// A place on which ranks began stays with its role, since their files go by its former machines.
std::optional<NodeId> Borrower::choose_place(const std::string& role) const {
  std::set<NodeId> kept;
  for (const auto& [other, wish] : wishes_) {
    if (wish.place) kept.insert(*wish.place);
  }
  for (NodeId place = 0; place < spec_.node_count(); ++place) {
    const NodeSpec& node = spec_.nodes[place];
    if (node.is_vacant() && !kept.contains(place) &&
        (node.role == role || !first_nodes_.contains(place)))
      return place;
  }
  return std::nullopt;
}

void Borrower::on_offer(const std::string& role) {
  const Wish& wish = wishes_.at(role);
  actions_.emplace_back(Join{role, wish.node, *wish.place, wish.name});
}

void Borrower::on_refusal(const std::string& role, const std::string& reason, Instant now) {
  Wish& wish = wishes_.at(role);
  wish.next_ask = now + std::clamp<Duration>((now - wish.since) / 8, timeouts::borrow_retry_min,
                                             timeouts::borrow_retry_max);
  if (reason.empty() || std::exchange(wish.has_told, true)) return;
  actions_.emplace_back(Tell{fmt::format(
      "no machine has come in place of {}: {}; ferry keeps asking", wish.name, reason)});
}

// A view that is under way may lack the new machine, so the wish outlasts that one.
void Borrower::on_joined(const std::string& role, Instant now) {
  Wish& wish = wishes_.at(role);
  wish.next_ask = now + 2 * timeouts::borrow_view_interval;
}

void Borrower::review(NodeId node, std::span<const NodeId> role, Views views, bool crowded,
                      Instant now) {
  const NodeSpec& machine = spec_.nodes[node];
  const NodeView& view = views[node];
  const auto wish = wishes_.find(machine.role);
  const bool is_joining = wish != wishes_.end() && wish->second.place == node;
  const auto has_other = [&](auto is_fit) {
    return std::ranges::any_of(role, [&](NodeId n) { return n != node && is_fit(views[n]); });
  };
  // A new root may know nothing of a node that has left before its time.
  const bool has_left = view.report.cordon == Cordon::drained &&
                        (crowded || !keeps_drained_ || !machine.allocation.empty());
  // A node counts as drained before it has handed over its duties and answered its order.
  const bool is_handing_over = view.in_touch && view.report.drain_under_way;
  const bool is_spent = !is_in_use(view) && !is_handing_over && (has_left || has_other(is_in_use));
  const bool is_passed_over = has_other(
      [](const NodeView& other) { return other.in_touch && other.report.awaits_machine; });
  const bool is_needless = takes_ranks(view) && view.report.ranks.empty() &&
                           view.report.moves.empty() && machine.generation() > 0 &&
                           (is_passed_over || has_other([](const NodeView& other) {
                              return takes_ranks(other) && other.report.running() > 0;
                            }));
  if (machine.is_vacant() || machine.runs_batch_script || machine.runs_launcher || is_joining ||
      !(is_spent || is_needless))
    return void(idle_.erase(node));
  const Idle fresh{machine.generation(), is_needless,
                   now + (is_needless ? timeouts::needless_machine : timeouts::give_back_delay)};
  Idle& idle = idle_.try_emplace(node, fresh).first->second;
  if (idle.machine != fresh.machine || idle.is_open != fresh.is_open) idle = fresh;
  if (now < idle.due) return;
  idle.due = is_needless ? fresh.due : never;
  actions_.push_back(is_needless ? Action(Retire{node, is_passed_over}) : Action(GiveBack{node}));
}

void Borrower::on_give_back_ended(NodeId node, Instant now) {
  if (!idle_.contains(node)) return;
  Idle& idle = idle_.at(node);
  idle.delay = std::clamp(2 * idle.delay, timeouts::give_back_retry, timeouts::borrow_retry_max);
  idle.due = now + idle.delay;
}

}  // namespace ferry::protocol::borrow
