#include "protocol/roll/rollout.h"

#include <algorithm>
#include <numeric>

#include "base/timeouts/rejoin.h"
#include "protocol/ledger/holds.h"

namespace ferry::protocol::roll {
namespace {

using ledger::Holder;
using ledger::RollStep;
using Phase = RollStep::Phase;

bool is_spare(const NodeStatus& view) {
  return view.in_touch && view.report.cordon == Cordon::open && view.report.ranks.empty();
}

ledger::RollLead next_lead(const Settings& settings, const View& view) {
  const ledger::RollLead last = view.ledger.roll_lead();
  const auto spares = static_cast<std::uint32_t>(std::ranges::count_if(view.nodes, is_spare));
  const std::uint32_t usual = last.roll == settings.roll ? last.at_once : spares;
  return {((last.term >> 32) + 1) << 32 | settings.random, settings.roll,
          std::max(settings.at_once.value_or(usual), 1U), settings.grace};
}

RollStep with_phase(RollStep step, Phase phase) {
  step.phase = phase;
  return step;
}

}  // namespace

std::vector<NodeId> order_all_nodes(std::span<const NodeStatus> nodes,
                                    const std::set<NodeId>& last) {
  std::vector<NodeId> order(nodes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](NodeId node) {
    return std::tuple(last.contains(node), !nodes[node].in_touch,
                      !nodes[node].report.ranks.empty());
  });
  return order;
}

Rollout::Rollout(Settings settings) : settings_(std::move(settings)) {
  for (const NodeId node : settings_.nodes) nodes_[node].step.node = node;
}

bool Rollout::is_done(NodeId node) const {
  return known_.has_rolled(node, settings_.roll);
}

Duration Rollout::pause() const {
  return confirmations_ < views_to_confirm ? timeouts::roll_confirm_interval
                                           : timeouts::roll_poll_interval;
}

void Rollout::on_view(const View& view, Instant now) {
  if (ending_) return;
  if (last_view_ != never) clock_ += std::min(now - last_view_, timeouts::roll_view_gap_max);
  last_view_ = now;
  known_.merge(view.ledger.entries());
  if (!take_lead(view) || !write_adoptions(view)) return;

  std::vector<NodeId> waiting;
  std::size_t away = 0;
  bool is_written = true;
  for (const NodeId id : settings_.nodes) {
    Node& node = nodes_.at(id);
    note_step(id, node, view.nodes[id]);
    const Standing standing = advance(id, node);
    if (standing == Standing::waiting) waiting.push_back(id);
    if (standing == Standing::away) ++away;
    if (!node.step.supersedes(view.ledger.roll_step(id))) continue;
    actions_.emplace_back(Write{node.step});
    is_written = false;
  }
  if (!waiting.empty() && !is_stopping_) return start_drains(std::move(waiting), away);
  if (away == 0 && is_written) ending_ = is_stopping_ ? Ending::stopped : Ending::complete;
}

bool Rollout::take_lead(const View& view) {
  if (!lead_) {
    lead_ = next_lead(settings_, view);
    if (settings_.adopts_drains) plan_adoptions();
  }
  if (known_.roll_lead().supersedes(*lead_)) {
    ending_ = Ending::taken_over;
    return false;
  }
  if (lead_->supersedes(view.ledger.roll_lead())) {
    confirmations_ = 0;
    actions_.emplace_back(Write{*lead_});
    return false;
  }
  confirmations_ = std::min(confirmations_ + 1, views_to_confirm);
  return confirmations_ == views_to_confirm;
}

// Only what was drained before this run counts, and only if the node's command is still to come.
void Rollout::plan_adoptions() {
  for (const NodeId node : settings_.nodes) {
    const RollStep step = known_.roll_step(node);
    const bool is_in_turn =
        known_.is_held(node, Holder::roll) && step.is_unfinished() && step.phase != Phase::failed;
    if (is_done(node) || is_in_turn) continue;
    for (const Holder holder : {Holder::user, Holder::slowness}) {
      if (known_.is_held(node, holder)) to_adopt_.push_back(known_.hold(node, holder));
    }
  }
}

// A hold is lifted only once the roll's own has closed the node. True once all that is written.
bool Rollout::write_adoptions(const View& view) {
  std::erase_if(to_adopt_, [this](const ledger::Hold& hold) {
    if (!nodes_.at(hold.node).has_had_turn || !known_.is_held(hold.node, Holder::roll))
      return false;
    adoptions_.push_back(lifted(known_.hold(hold.node, hold.party.holder)));
    return true;
  });
  std::erase_if(adoptions_, [&](const ledger::Hold& hold) {
    return !hold.supersedes(view.ledger.hold(hold.node, hold.party.holder));
  });
  for (const ledger::Hold& hold : adoptions_) actions_.emplace_back(Write{hold});
  return adoptions_.empty();
}

// The run that has started a command knows best what reboot may follow, so the stricter counts.
ledger::Grace Rollout::grace_of(const Node& node) const {
  if (!node.is_held) return settings_.grace;
  if (!settings_.grace || !node.step.grace) return std::nullopt;
  return std::max(settings_.grace, node.step.grace);
}

// Whether `ferry undrain` has taken the node out of another roll.
bool Rollout::is_abandoned(const Node& node) const {
  return !node.is_held && node.step.roll != settings_.roll;
}

// A shutdown ends the agent some time before the boot, so the grace starts anew then.
void Rollout::note_step(NodeId id, Node& node, const NodeStatus& view) {
  if (std::exchange(node.was_in_touch, view.in_touch) && !view.in_touch) node.quiet_since = clock_;
  const RollStep before = std::exchange(node.step, known_.roll_step(id));
  const RollStep& step = node.step;
  node.is_held =
      known_.is_held(id, Holder::roll) &&
      (step.roll == settings_.roll || known_.hold(id, Holder::roll).party.term <= step.term);
  node.has_same_agent = view.in_touch && view.report.incarnation == step.agent;
  if (!step.supersedes(before)) return;
  node.changed_at = node.quiet_since = node.next_attempt = clock_;
  if (step.phase == Phase::running && step.term != lead_->term && step.term != before.term)
    actions_.emplace_back(Notice{Notice::Kind::follows_command, step});
  if (step.phase == Phase::succeeded || step.phase == Phase::cut_off)
    actions_.emplace_back(Notice{Notice::Kind::awaits_return, step});
}

// The step of another roll is followed to its end too, since its node may yet reboot.
Rollout::Standing Rollout::advance(NodeId id, Node& node) {
  if (node.activity != Activity::none) return Standing::away;
  if (is_done(id)) return Standing::done;
  if (node.is_given_up) return Standing::given_up;
  // A term has only one turn for each node.
  if (node.step.phase == Phase::returned && node.step.term == lead_->term)
    return give_up(node, Notice::Kind::replaced);
  if (node.has_had_turn && (node.step.term != lead_->term || node.step.phase == Phase::withdrawn))
    return give_up(node, Notice::Kind::not_started);
  if (is_abandoned(node) && node.step.phase != Phase::running) return Standing::waiting;
  const ledger::Grace grace = grace_of(node);
  switch (node.step.phase) {
    case Phase::running:
      return follow_command(id, node);
    case Phase::cut_off:
      return follow_cut_off(node);
    case Phase::succeeded:
      return await_return(node, !grace || !is_past(*grace, node));
    default:
      return node.has_had_turn ? give_up(node, Notice::Kind::command_failed) : Standing::waiting;
  }
}

// A command without a pulse may have done all, some or none of its work, and may even run on. Only
// the user can find out, unless it was meant to end with the reboot of its own host.
Rollout::Standing Rollout::follow_command(NodeId id, Node& node) {
  if (!node.has_had_turn && clock_ - node.changed_at < timeouts::roll_pulse_silence)
    return Standing::away;
  if (!node.has_had_turn && is_abandoned(node)) return Standing::waiting;
  // The user's answer goes on record, since this run may stop before it can act on it.
  if (const bool repeats = settings_.to_repeat.contains(id);
      !node.has_had_turn && (repeats || settings_.succeeded.contains(id))) {
    known_.merge(with_phase(node.step, repeats ? Phase::failed : Phase::succeeded));
    return Standing::away;
  }
  if (node.step.runs_on_node && !node.has_same_agent) return await_return(node, true);
  return give_up(node, Notice::Kind::command_lost);
}

// A node that keeps its agent through the grace was not rebooting, so the command has failed. The
// next run repeats it.
Rollout::Standing Rollout::follow_cut_off(Node& node) {
  const Duration grace = grace_of(node).value_or(timeouts::default_roll_grace);
  if (!node.has_same_agent || !is_past(grace, node)) return await_return(node, true);
  return node.has_had_turn ? give_up(node, Notice::Kind::not_rebooted) : Standing::waiting;
}

// An attempt that was under way at the timeout may have begun too early, so one more follows it.
Rollout::Standing Rollout::await_return(Node& node, bool needs_reboot) {
  if (node.last_attempt - node.changed_at >= settings_.timeout)
    return give_up(node, Notice::Kind::timed_out);
  if (clock_ < node.next_attempt) return Standing::away;
  node.activity = Activity::bringing_back;
  node.last_attempt = clock_;
  actions_.emplace_back(BringBack{node.step, needs_reboot, lead_->term});
  return Standing::away;
}

void Rollout::on_brought_back(const RollStep& step, bool is_open) {
  Node& node = nodes_.at(step.node);
  node.activity = Activity::none;
  node.next_attempt = clock_ + std::clamp((clock_ - node.changed_at) / 8,
                                          timeouts::roll_poll_interval, timeouts::roll_retry_max);
  if (!is_open) return;
  // With this run's term, it also voids the late drain of a run that this one has taken over.
  RollStep last = with_phase(step, Phase::returned);
  last.machine = known_.machine_of(step.node);
  if (step.roll == settings_.roll) last.term = lead_->term;
  known_.merge(last);
  if (is_done(step.node)) actions_.emplace_back(Notice{Notice::Kind::done, step});
}

Rollout::Standing Rollout::give_up(Node& node, Notice::Kind why) {
  node.is_given_up = is_stopping_ = true;
  actions_.emplace_back(Notice{why, node.step});
  return Standing::given_up;
}

// A node whose command has failed is drained already, so it goes before any other.
void Rollout::start_drains(std::vector<NodeId> waiting, std::size_t away) {
  if (away >= lead_->at_once) return;
  std::erase_if(to_adopt_, [this](const ledger::Hold& hold) {  // it was drained anew meanwhile
    return nodes_.at(hold.node).activity == Activity::none &&
           known_.hold(hold.node, hold.party.holder).supersedes(hold);
  });
  std::ranges::stable_partition(waiting,
                                [this](NodeId id) { return nodes_.at(id).step.is_unfinished(); });
  waiting.resize(std::min(waiting.size(), lead_->at_once - away));
  for (const NodeId id : waiting) nodes_.at(id).activity = Activity::drain;
  actions_.emplace_back(Drain{std::move(waiting), lead_->term});
}

void Rollout::on_drained(std::span<const NodeId> nodes, bool has_succeeded) {
  is_stopping_ |= !has_succeeded;
  for (const NodeId id : nodes) {
    Node& node = nodes_.at(id);
    node.has_had_turn = has_succeeded;
    node.is_given_up = !has_succeeded;
    node.activity = has_succeeded ? Activity::turn : Activity::none;
    if (has_succeeded) actions_.emplace_back(StartTurn{id, lead_->term});
  }
}

}  // namespace ferry::protocol::roll
