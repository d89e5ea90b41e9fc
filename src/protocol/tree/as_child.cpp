// A member's role as a child: attaching to a parent, and the heartbeats to it.
#include <utility>

#include "protocol/tree/member.h"

namespace ferry::protocol::tree {

// Does not check the node first. If it is dead or unsuitable, it is given up like any other parent.
void Member::attach(NodeId node, std::optional<NodeId> succeeds) {
  const bool was_root = !state_.parent;
  if (state_.parent) former_parents_.insert(state_.parent->node);
  state_.parent = MemberState::Parent{.node = node, .heard = state_.now, .succeeds = succeeds};
  root_.end_term();
  state_.news_for_parent = true;
  if (children_.contains(launcher_node))
    children_.redirect(launcher_node, {node, succeeds == state_.self.node});
  if (!was_root) return;

  RootBroadcast root_broadcast = state_.root_broadcast;
  root_broadcast.path = {node, state_.self.node};
  root_broadcast.attended = false;
  state_.adopt(std::move(root_broadcast));
}

void Member::detach(ParentSearch::Start start) {
  if (state_.parent) former_parents_.insert(state_.parent->node);
  state_.parent.reset();
  root_.begin_term();
  search_.restart(start);
  state_.adopt({.path = {state_.self.node},
                .root_candidates = state_.root_broadcast.root_candidates,
                .roll_call = state_.root_broadcast.roll_call,
                .calls_retired = state_.root_broadcast.calls_retired});
  if (state_.own.version > 0 || state_.is_launcher()) search_.run_round();
}

// Other nodes still name the last root for a while, and would lead a search back to this one.
void Member::succeed_root() {
  if (!state_.parent || state_.is_leaf()) return;
  detach(ParentSearch::Start::after_silence);
  leave_former_parents();
}

void Member::beat() {
  state_.sample();
  // The answer to a roll call covers all rows that go with it. So the answer is taken back if a
  // child joins later and has not answered.
  state_.parent->roll_call_answered =
      children_.roll_call_answered() ? state_.root_broadcast.roll_call : 0;
  state_.parent->reply_due = true;
  state_.send(state_.parent->node,
              Heartbeat{.incarnation = state_.self.incarnation,
                        .retired = state_.retired,
                        .urgent = std::exchange(state_.news_for_parent, false),
                        .changes = state_.table.changes_after(state_.parent->acknowledged),
                        .history_received = state_.parent->history_received,
                        .roll_call = state_.parent->roll_call_answered,
                        .extremes = children_.extremes_in_subtree(),
                        .facts = state_.facts,
                        .dead = launcher_.dead(),
                        .gossip = state_.event_history.tell(state_.parent->event_history),
                        .ledger_news = state_.job_ledger.tell(state_.parent->ledger_copy),
                        .succeeds = state_.parent->succeeds});
}

// Only one heartbeat is in flight at a time, so a burst of changes needs few messages.
void Member::beat_if_needed() {
  if (state_.parent->incarnation) launcher_.number_signals();
  const bool owes_answer = state_.parent->roll_call_answered != state_.root_broadcast.roll_call &&
                           children_.roll_call_answered();
  // A retiring node must not leave with the only copy of an event.
  const bool must_report = retiring_ && state_.owes_events();
  if ((state_.news_for_parent || owes_answer || must_report) && !state_.parent->reply_due &&
      !state_.dismissed_at)
    beat();
}

void Member::handle(NodeId from, const Reply& reply) {
  if (state_.is_launcher() && reply.facts.launcher > state_.self.incarnation) return step_down();
  if (state_.parent_node() != from || reply.child != state_.self.incarnation ||
      !state_.is_sound(reply.history))
    return;
  const bool parent_gave_up = reply.facts.ending && !reply.facts.ending->binding;
  const bool knows_better =
      state_.is_launcher() ? state_.keeps_waiting || launcher_.since_complete() < state_.timing.loss
                           : state_.table.hosts_ranks();
  if (!state_.may_keep_path(reply.root_broadcast.path) || (parent_gave_up && knows_better)) {
    state_.root_broadcast.path = reply.root_broadcast.path;  // the search tries these nodes
    return detach();
  }
  take_reply(reply);
}

void Member::leave_former_parents() {
  for (const NodeId former : std::exchange(former_parents_, {})) {
    if (former != state_.parent_node()) state_.send(former, Goodbye{});
  }
}

void Member::take_reply(const Reply& reply) {
  MemberState::Parent& parent = *state_.parent;
  if (std::exchange(parent.incarnation, reply.parent) != reply.parent) parent.history_received = 0;
  leave_former_parents();
  parent.heard = state_.now;
  parent.succeeds.reset();
  parent.reply_due = parent.troubled = false;
  // The parent has forgotten this child.
  state_.news_for_parent |= reply.received < parent.acknowledged;
  parent.acknowledged = std::min(reply.received, state_.table.sequence());

  if (reply.history.after <= parent.history_received) {
    state_.table.take_history(parent.node, reply.history, state_.now);
    parent.history_received = std::max(parent.history_received, reply.history.through);
  }
  for (const Identity agent : reply.root_broadcast.replaced)
    state_.table.note_replaced(agent, state_.now);
  state_.merge(reply.ledger_news, parent.ledger_copy);
  state_.merge(reply.gossip, parent.event_history);
  state_.merge(reply.facts);
  launcher_.note_confirmed(reply.facts.signals);
  if (reply.facts.ending) {
    state_.end(*reply.facts.ending);
    state_.is_stop_unconfirmed = false;
    state_.news_for_parent |= state_.is_launcher() && reply.facts.ending->is_final;
    const bool is_ordered = state_.facts.ending->is_ordered;
    const bool has_missed_ranks = state_.facts.ending->has_missed_ranks;
    state_.facts.ending = reply.facts.ending;  // if there are several endings, the root's counts
    state_.facts.ending->is_ordered |= is_ordered;
    state_.facts.ending->has_missed_ranks &= has_missed_ranks;
  }
  RootBroadcast root_broadcast = reply.root_broadcast;
  root_broadcast.path.push_back(state_.self.node);
  root_broadcast.dismissed &= state_.facts.ending.has_value();
  state_.adopt(std::move(root_broadcast));
  if (state_.sees_every_rank()) launcher_.note_complete();
}

void Member::handle(NodeId from, const Redirect& redirect) {
  if (state_.parent_node() != from) return;
  if (redirect.to_next_root && !redirect.to && !state_.is_leaf()) return succeed_root();
  // Two nodes that retire at once may each name the other.
  const bool is_new = redirect.to && !former_parents_.contains(*redirect.to);
  if (is_new && *redirect.to < state_.spec.node_count() && *redirect.to != state_.self.node) {
    attach(*redirect.to, redirect.to_next_root ? std::optional(from) : std::nullopt);
  } else {
    detach();
    former_parents_.erase(from);
    state_.send(from, Goodbye{});
  }
}

}  // namespace ferry::protocol::tree
