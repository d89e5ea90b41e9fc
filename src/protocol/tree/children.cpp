#include "protocol/tree/children.h"

#include "base/check.h"

namespace ferry::protocol::tree {
namespace {

constexpr std::size_t replicas_max = 2;

}  // namespace

void Children::check_invariants() const {
  FERRY_CHECK(children_.empty() || !state_.is_launcher());
  for (const auto& [node, child] : children_) {
    FERRY_CHECK(node != state_.self.node && child.history_sent <= state_.table.sequence());
    FERRY_CHECK(child.leaving || !state_.retired);
  }
}

bool Children::accept(NodeId from, const Heartbeat& heartbeat) {
  if (turns_away(from, heartbeat)) return false;
  const auto known = children_.find(from);
  if (known != children_.end() && known->second.incarnation != heartbeat.incarnation) {
    drop(from);
  }
  Child& child = children_[from];
  child = {.incarnation = heartbeat.incarnation,
           .heard = state_.now,
           .received = child.received,
           .history_sent = std::min(heartbeat.history_received, state_.table.sequence()),
           .roll_call = heartbeat.roll_call,
           .extremes = heartbeat.extremes,
           .retired = heartbeat.retired || from == launcher_node,
           .has_final_ending = heartbeat.facts.ending && heartbeat.facts.ending->is_final,
           .event_history = std::move(child.event_history),
           .ledger_copy = child.ledger_copy};
  state_.merge(heartbeat.ledger_news, child.ledger_copy);
  state_.merge(heartbeat.gossip, child.event_history);

  const Changes& changes = heartbeat.changes;
  if (changes.after <= child.received && changes.through > child.received) {
    child.received = changes.through;
    state_.news_for_parent |= state_.table.take(from, changes, state_.now) || heartbeat.urgent;
  }
  state_.merge(heartbeat.facts);
  return true;
}

void Children::acknowledge(NodeId node) {
  Child& child = children_.at(node);
  shed_surplus();
  if (!child.leaving && !state_.news_for_children) reply(node, child);
}

bool Children::turns_away(NodeId from, const Heartbeat& heartbeat) {
  const bool from_launcher = from == launcher_node;
  if (state_.is_launcher() || !state_.is_sound(heartbeat.changes)) return true;
  if (from_launcher && heartbeat.incarnation < state_.facts.launcher) {
    state_.send(from, Reply{.facts = state_.facts});
  } else if (state_.table.replaced().contains({from, heartbeat.incarnation})) {
    state_.send(from, Replaced{heartbeat.incarnation});
  } else if (state_.has_given_up() && !children_.contains(from)) {
    redirect(from, {});
  } else if (state_.retired || (from_launcher && state_.parent)) {
    redirect(from, way_on_for(from, heartbeat.changes));
  } else {
    return false;
  }
  return true;
}

void Children::on_broken_connection(NodeId node) {
  const auto child = children_.find(node);
  if (child == children_.end()) return;
  const bool gone = std::exchange(child->second.troubled, true) || node == launcher_node;
  gone ? drop(node) : reply(node, child->second);
}

void Children::reply(NodeId node, Child& child) {
  Reply reply{child.incarnation, state_.self.incarnation, child.received, state_.root_broadcast,
              state_.facts};
  if (!state_.is_closed()) reply.root_broadcast.next_parent = state_.self.node;
  reply.gossip = state_.event_history.tell(child.event_history);
  reply.ledger_news = state_.job_ledger.tell(child.ledger_copy);
  if (is_replica(node)) {
    reply.history = state_.table.changes_after(child.history_sent);
    child.history_sent = reply.history.through;
  }
  child.told_root = state_.root();
  child.told_attended = state_.root_broadcast.attended;
  state_.send(node, std::move(reply));
}

// A changed path normally waits for the next heartbeat. Only a lower root and a new launcher are
// sent at once. So a drain causes no broadcast, not even a drain of the root.
void Children::broadcast() {
  const bool has_news = std::exchange(state_.news_for_children, false);
  for (auto& [node, child] : children_) {
    const bool is_behind =
        state_.root() < child.told_root || (state_.root_broadcast.attended && !child.told_attended);
    if (!child.leaving && (has_news || is_behind)) reply(node, child);
  }
}

void Children::replicate_table() {
  for (auto& [node, child] : children_) {
    if (!child.leaving && is_replica(node)) reply(node, child);
  }
}

// Whether the child gets a copy of the root's table. With that copy it can name the ranks of a dead
// root, and knows which of them had exited.
bool Children::is_replica(NodeId node) const {
  if (state_.parent) return false;
  std::size_t lower = 0;
  for (const auto& [other, child] : children_) {
    if (other == node) return node == launcher_node || (!child.retired && lower < replicas_max);
    lower += child.retired || child.leaving ? 0 : 1;
  }
  return false;
}

void Children::redirect(NodeId node, Redirect order) {
  if (const auto child = children_.find(node); child != children_.end()) {
    child->second.leaving = true;
  }
  state_.send(node, order);
}

// Redirects the highest child to one of its siblings if there are too many. So orphans may attach
// to any node, and still spread over the tree. A sibling that is leaving takes it only if all are.
void Children::shed_surplus() {
  if (children_.size() <= count_max) return;
  std::vector<NodeId> relays;
  std::vector<NodeId> closed;
  std::vector<NodeId> leaves;
  for (const auto& [node, child] : children_) {
    if (child.leaving || node == launcher_node) continue;
    (child.retired ? leaves : state_.table.is_open(node) ? relays : closed).push_back(node);
  }
  if (relays.size() + closed.size() + leaves.size() <= count_max) return;
  if (relays.empty()) std::swap(relays, closed);
  if (relays.empty()) return;
  std::vector<NodeId>& losers = !leaves.empty() ? leaves : !closed.empty() ? closed : relays;
  const NodeId surplus = losers.back();
  losers.pop_back();
  redirect(surplus, {relays[state_.random() % relays.size()]});
}

// Children go past the nodes that are leaving too, which may be off by the time that they call. The
// one that has their next parent below it goes to the root.
Redirect Children::way_on_for(NodeId node, const Changes& subtree) const {
  if (!state_.parent) return {};
  if (node == launcher_node || !state_.parent->incarnation)
    return {state_.parent->node, state_.parent->succeeds == state_.self.node};
  const NodeId next = state_.root_broadcast.next_parent.value_or(state_.parent->node);
  const bool is_above =
      state_.table.vouches_for(node, next) || std::ranges::any_of(subtree.records, [&](auto& each) {
        return each.report.node == next && each.in_touch;
      });
  if (next == state_.root() || (!is_above && next != state_.self.node)) return {next};
  return {state_.root() != state_.self.node ? state_.root() : state_.parent->node};
}

void Children::redirect_all() {
  for (const auto& [node, child] : children_) redirect(node, way_on_for(node));
}

// That is its lowest child, or the lowest open node if that child is leaving too. So the root
// changes once in a storm.
Redirect Children::appoint_successor() {
  Redirect order;
  for (const auto& [node, child] : children_) {
    if (!order.to && !child.retired && !child.leaving) order.to = node;
  }
  const std::optional<NodeId> open = state_.table.lowest_open();
  if (order.to && !state_.table.is_open(*order.to) && open && open != state_.self.node)
    order = {open, true};
  for (const auto& [node, child] : children_)
    redirect(node, node == order.to ? Redirect{.to_next_root = order.to_next_root} : order);
  return order;
}

void Children::drop(NodeId node) {
  if (children_.erase(node) > 0) state_.news_for_parent |= state_.table.withdraw(node, state_.now);
}

void Children::drop_silent() {
  for (auto place = children_.begin(); place != children_.end();) {
    const auto& [node, child] = *place++;
    if (state_.patience.runs_out(node, child.heard, state_.now)) drop(NodeId(node));
  }
}

// A retired child may have lost power already, and would hold up its parent's drain until it is
// found silent.
bool Children::has_dependents() const {
  return std::ranges::any_of(children_, [](const auto& entry) {
    return entry.first == launcher_node || !entry.second.retired;
  });
}

bool Children::has_launcher() const {
  const auto launcher = children_.find(launcher_node);
  return launcher != children_.end() && !launcher->second.leaving;
}

bool Children::launcher_has_final_ending() const {
  return has_launcher() && children_.at(launcher_node).has_final_ending;
}

bool Children::roll_call_answered() const {
  return std::ranges::all_of(children_, [this](const auto& entry) {
    const auto& [node, child] = entry;
    const bool excused =
        node == launcher_node || (child.retired && !state_.root_broadcast.calls_retired);
    return excused || child.roll_call == state_.root_broadcast.roll_call;
  });
}

health::JobExtremes Children::extremes_in_subtree() const {
  health::JobExtremes extremes = state_.own_extremes;
  for (const auto& [node, child] : children_) extremes.include(child.extremes);
  return extremes;
}

}  // namespace ferry::protocol::tree
