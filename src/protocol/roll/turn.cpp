#include "protocol/roll/turn.h"

#include "base/check.h"
#include "base/timeouts/rejoin.h"

namespace ferry::protocol::roll {

using Phase = ledger::RollStep::Phase;

Turn::Turn(ledger::Term term, NodeId node, bool runs_on_node)
    : step_{.node = node, .term = term, .phase = Phase::running, .runs_on_node = runs_on_node} {}

void Turn::on_view(const View& view) {
  if (stage_ <= Stage::announcing) announce(view);
  if (stage_ == Stage::reporting && confirm(view)) stage_ = Stage::over;
}

// The command starts only if all nodes have had its step while its term was the latest. A later
// term begins with a view of its own, and so finds that step.
void Turn::announce(const View& view) {
  const NodeReport& node = view.nodes[step_.node].report;
  const bool may_start = view.ledger.roll_lead().term == step_.term &&
                         node.cordon == Cordon::drained &&
                         view.ledger.is_held(step_.node, ledger::Holder::roll);
  if (stage_ == Stage::unannounced) {
    stage_ = may_start ? Stage::announcing : Stage::over;
    step_.roll = view.ledger.roll_lead().roll;
    step_.grace = view.ledger.roll_lead().grace;
    step_.agent = node.incarnation;
    step_.boot = node.boot;
  }
  if (stage_ == Stage::over) return;
  if (!may_start || node.incarnation != step_.agent) return report(Phase::withdrawn);
  if (!confirm(view)) return;
  stage_ = Stage::running;
  actions_.emplace_back(RunCommand{});
}

void Turn::pulse() {
  FERRY_CHECK(stage_ == Stage::running);
  ++step_.pulse;
  actions_.emplace_back(Write{step_});
}

void Turn::on_command_ended(std::optional<std::uint8_t> exit_status) {
  FERRY_CHECK(stage_ == Stage::running);
  step_.exit_status = exit_status.value_or(0);
  if (exit_status.value_or(status_of_cut_off) == status_of_cut_off) return report(Phase::cut_off);
  report(exit_status == 0 ? Phase::succeeded : Phase::failed);
}

void Turn::report(Phase phase) {
  step_.phase = phase;
  stage_ = Stage::reporting;
  confirmations_ = 0;
}

bool Turn::confirm(const View& view) {
  if (!step_.supersedes(view.ledger.roll_step(step_.node)))
    return ++confirmations_ >= views_to_confirm;
  confirmations_ = 0;
  actions_.emplace_back(Write{step_});
  return false;
}

Duration Turn::pause() const {
  return runs_command() ? timeouts::roll_pulse_interval : timeouts::roll_confirm_interval;
}

}  // namespace ferry::protocol::roll
