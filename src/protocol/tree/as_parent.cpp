// A member's dealings with its children.
#include "protocol/tree/member.h"

namespace ferry::protocol::tree {
namespace {

constexpr std::size_t heirs_max = 2;

}  // namespace

void Member::handle(NodeId from, const Heartbeat& heartbeat) {
  if (turns_away(from, heartbeat)) return;
  const auto known = children_.find(from);
  if (known != children_.end() && known->second.incarnation != heartbeat.incarnation) {
    drop_child(from);
  }
  Child& child = children_[from];
  child = {.incarnation = heartbeat.incarnation,
           .heard = now_,
           .received = child.received,
           .history_sent = std::min(heartbeat.history_received, table_.sequence()),
           .roll_call = heartbeat.roll_call,
           .least_waiting = heartbeat.least_waiting,
           .retired = heartbeat.retired || from == launcher_node,
           .annals = std::move(child.annals)};
  merge(heartbeat.gossip, child.annals);

  const Changes& changes = heartbeat.changes;
  if (changes.after <= child.received && changes.through > child.received) {
    child.received = changes.through;
    news_for_parent_ |= table_.take(from, changes, now_) || heartbeat.urgent;
  }
  merge(heartbeat.facts);
  if (judge_) {
    judge_->note_deaths(heartbeat.dead);
    preside();
  }
  shed_surplus();
  if (!child.leaving && !news_for_children_) reply(from, child);
}

bool Member::turns_away(NodeId from, const Heartbeat& heartbeat) {
  const bool from_launcher = from == launcher_node;
  if (is_launcher() || !is_sound(heartbeat.changes)) return true;
  if (from_launcher && heartbeat.incarnation < facts_.launcher) {
    send(from, Reply{.facts = facts_});
  } else if (has_given_up() && !children_.contains(from)) {
    redirect(from, std::nullopt);
  } else if (retired_ || (from_launcher && parent_)) {
    redirect(from, parent());
  } else {
    return false;
  }
  return true;
}

void Member::handle(NodeId from, const Goodbye&) {
  drop_child(from);
}

void Member::reply(NodeId node, Child& child) {
  Reply reply{child.incarnation, self_.incarnation, child.received, bulletin_, facts_};
  reply.gossip = annals_.tell(child.annals);
  if (is_heir(node)) {
    reply.history = table_.changes_after(child.history_sent);
    child.history_sent = reply.history.through;
  }
  child.told_root = root();
  child.told_attended = bulletin_.attended;
  send(node, std::move(reply));
}

// Of a changed path, only a lower root or a launcher's coming cannot wait for the next heartbeat.
// So a drain, even the root's, is not broadcast.
void Member::tell_children() {
  const bool has_news = std::exchange(news_for_children_, false);
  for (auto& [node, child] : children_) {
    const bool is_behind = root() < child.told_root || (bulletin_.attended && !child.told_attended);
    if (!child.leaving && (has_news || is_behind)) reply(node, child);
  }
}

void Member::tell_heirs() {
  for (auto& [node, child] : children_) {
    if (!child.leaving && is_heir(node)) reply(node, child);
  }
}

// Those that can name the ranks of a dead root, and know which of them had exited.
bool Member::is_heir(NodeId node) const {
  if (parent_) return false;
  std::size_t lower = 0;
  for (const auto& [other, child] : children_) {
    if (other == node) return node == launcher_node || (!child.retired && lower < heirs_max);
    lower += child.retired || child.leaving ? 0 : 1;
  }
  return false;
}

void Member::redirect(NodeId node, std::optional<NodeId> to) {
  if (const auto child = children_.find(node); child != children_.end()) {
    child->second.leaving = true;
  }
  send(node, Redirect{to});
}

// The highest child goes to one of its siblings, so orphans may knock anywhere and still spread.
void Member::shed_surplus() {
  if (children_.size() <= children_max) return;
  std::vector<NodeId> relays;
  std::vector<NodeId> leaves;
  for (const auto& [node, child] : children_) {
    if (!child.leaving && node != launcher_node) (child.retired ? leaves : relays).push_back(node);
  }
  if (relays.empty() || relays.size() + leaves.size() <= children_max) return;
  std::vector<NodeId>& losers = leaves.empty() ? relays : leaves;
  const NodeId surplus = losers.back();
  losers.pop_back();
  redirect(surplus, relays[random_() % relays.size()]);
}

// They go to this node's parent. A root names its lowest child as the next, and follows the rest.
void Member::hand_over_children() {
  std::optional<NodeId> successor = parent();
  for (const auto& [node, child] : children_) {
    if (!successor && !child.retired && !child.leaving) successor = node;
  }
  for (const auto& [node, child] : children_) {
    redirect(node, node == successor ? std::nullopt : successor);
  }
  if (!parent_) successor ? attach(*successor) : detach();
}

void Member::drop_child(NodeId node) {
  if (children_.erase(node) > 0) news_for_parent_ |= table_.withdraw(node, now_);
}

void Member::drop_silent_children() {
  for (auto place = children_.begin(); place != children_.end();) {
    const auto& [node, child] = *place++;
    if (now_ - child.heard > timing_.silence) drop_child(NodeId(node));
  }
}

bool Member::roll_call_answered() const {
  return std::ranges::all_of(children_, [this](const auto& entry) {
    const auto& [node, child] = entry;
    const bool excused = node == launcher_node || (child.retired && !bulletin_.calls_retired);
    return excused || child.roll_call == bulletin_.roll_call;
  });
}

double Member::least_waiting_in_subtree() const {
  double least = waiting_;
  for (const auto& [node, child] : children_) least = std::min(least, child.least_waiting);
  return least;
}

}  // namespace ferry::protocol::tree
