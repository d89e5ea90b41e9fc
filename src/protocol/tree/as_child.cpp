// A member's dealings with its parent.
#include <utility>

#include "protocol/tree/member.h"

namespace ferry::protocol::tree {

// On trust: a node that turns out to be dead or unfit is given up like any other parent.
void Member::attach(NodeId node) {
  const bool was_root = !parent_;
  if (parent_) former_parents_.insert(parent_->node);
  parent_ = Parent{.node = node, .heard = now_};
  judge_.reset();
  death_suspected_at_.reset();
  held_.clear();
  news_for_parent_ = true;
  if (children_.contains(launcher_node)) redirect(launcher_node, node);
  if (!was_root) return;

  Bulletin bulletin = bulletin_;
  bulletin.path = {node, self_.node};
  bulletin.attended = false;
  adopt(std::move(bulletin));
}

void Member::detach() {
  if (parent_) former_parents_.insert(parent_->node);
  parent_.reset();
  judge_.emplace(spec_, table_, now_);
  search_ = {.since = now_, .leads = bulletin_.path};
  adopt({.path = {self_.node},
         .elders = bulletin_.elders,
         .roll_call = bulletin_.roll_call,
         .calls_retired = bulletin_.calls_retired});
  if (own_.version > 0 || is_launcher()) search();
}

void Member::beat() {
  sample();
  // An answer vouches for all rows that go with it, so a child that joins later takes it back.
  parent_->roll_call_answered = roll_call_answered() ? bulletin_.roll_call : 0;
  parent_->reply_due = true;
  send(parent_->node, Heartbeat{.incarnation = self_.incarnation,
                                .retired = retired_,
                                .urgent = std::exchange(news_for_parent_, false),
                                .changes = table_.changes_after(parent_->acknowledged),
                                .history_received = parent_->history_received,
                                .roll_call = parent_->roll_call_answered,
                                .least_waiting = least_waiting_in_subtree(),
                                .facts = facts_,
                                .dead = dead_,
                                .gossip = annals_.tell(parent_->annals)});
}

// With one heartbeat under way at a time, a burst of news travels in few messages.
void Member::beat_if_needed() {
  // A launcher numbers its signals only once it knows how many there have been.
  if (parent_->incarnation && !unsent_signals_.empty()) {
    for (const int number : std::exchange(unsent_signals_, {})) facts_.signals.append(number);
    news_for_parent_ = true;
  }
  const bool owes_answer =
      parent_->roll_call_answered != bulletin_.roll_call && roll_call_answered();
  // A node that is about to go must not take the only copy of an event with it.
  const bool must_confide = retirement_ != Retirement::none && owes_events();
  if ((news_for_parent_ || owes_answer || must_confide) && !parent_->reply_due && !dismissed_at_)
    beat();
}

bool Member::accepts_path(const std::vector<NodeId>& path) const {
  // A leaf cannot close a circle, and the paths of one that has just retired still name it.
  const auto fits = [this](NodeId node) {
    return node < spec_.node_count() && (node != self_.node || is_leaf());
  };
  if (path.empty() || path.size() >= route_hops_max) return false;
  return std::ranges::all_of(path, fits) && (is_leaf() || path.front() < self_.node);
}

void Member::handle(NodeId from, const Reply& reply) {
  if (is_launcher() && reply.facts.launcher > self_.incarnation) {
    released_ = true;
    actions_.emplace_back(Superseded{});
    return;
  }
  if (parent() != from || reply.child != self_.incarnation || !is_sound(reply.history)) return;
  const bool parent_gave_up = reply.facts.ending && !reply.facts.ending->binding;
  const bool knows_better =
      is_launcher() ? now_ - last_complete_ < timing_.loss : table_.hosts_ranks();
  if (!accepts_path(reply.bulletin.path) || (parent_gave_up && knows_better)) {
    bulletin_.path = reply.bulletin.path;  // as leads for the search
    return detach();
  }
  take_reply(reply);
}

void Member::take_reply(const Reply& reply) {
  Parent& parent = *parent_;
  if (std::exchange(parent.incarnation, reply.parent) != reply.parent) parent.history_received = 0;
  for (const NodeId former : std::exchange(former_parents_, {})) {
    if (former != parent.node) send(former, Goodbye{});
  }
  parent.heard = now_;
  parent.reply_due = parent.troubled = false;
  news_for_parent_ |= reply.received < parent.acknowledged;  // it has forgotten this child
  parent.acknowledged = std::min(reply.received, table_.sequence());

  if (reply.history.after <= parent.history_received) {
    table_.take_history(reply.history, now_);
    parent.history_received = std::max(parent.history_received, reply.history.through);
  }
  merge(reply.gossip, parent.annals);
  merge(reply.facts);
  if (reply.facts.ending) {
    end(*reply.facts.ending);
    facts_.ending = reply.facts.ending;  // of several verdicts, the root's stands
  }
  Bulletin bulletin = reply.bulletin;
  bulletin.path.push_back(self_.node);
  bulletin.dismissed &= facts_.ending.has_value();
  adopt(std::move(bulletin));
  if (sees_every_rank()) last_complete_ = now_;
}

void Member::handle(NodeId from, const Redirect& redirect) {
  if (parent() != from) return;
  // Two nodes that retire at once may each name the other.
  const bool is_new = redirect.to && !former_parents_.contains(*redirect.to);
  if (is_new && *redirect.to < spec_.node_count() && *redirect.to != self_.node) {
    attach(*redirect.to);
  } else {
    detach();
    former_parents_.erase(from);
    send(from, Goodbye{});
  }
}

}  // namespace ferry::protocol::tree
