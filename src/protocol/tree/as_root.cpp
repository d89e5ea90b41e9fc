// What a member does while it has no parent. That includes a retired agent or a launcher that finds
// nobody: they too must come to an end, but their verdict binds no one.
#include "protocol/tree/member.h"

namespace ferry::protocol::tree {
namespace {

constexpr std::size_t absentees_per_heartbeat = 4;

}  // namespace

void Member::preside() {
  const std::uint32_t exited = judge_->ledger().exited();
  judge_->update(now_);
  if (judge_->ledger().exited() > exited) tell_heirs();
  judge_->note_deaths(dead_);
  if (!facts_.launched && judge_->ledger().complete() && !judge_->expects_anyone()) {
    facts_.launched = true;
  }
  if (!facts_.ending) {
    if (const auto verdict = judge_->verdict_on_exits()) end({.verdict = *verdict});
  }
  if (!facts_.ending) {
    if (const auto ending = judge_loss()) end(*ending);
  }
  publish();
}

void Member::publish() {
  const auto launcher = children_.find(launcher_node);
  Bulletin bulletin = bulletin_;
  bulletin.attended = launcher != children_.end() && !launcher->second.leaving;
  bulletin.least_waiting = least_waiting_in_subtree();
  bulletin.ranks_accounted = judge_->ledger().accounted();
  if (judge_->ledger().complete()) bulletin.elders = judge_->elders();
  adopt(bulletin);
  if (!facts_.ending || dismissed_at_) return;
  facts_.ending->told_launcher |= bulletin.attended;
  if (!may_dismiss()) return;

  if (facts_.ending->verdict.exit_status == 0) {
    facts_.ending->verdict = judge_->verdict_on_lost_output().value_or(facts_.ending->verdict);
  }
  bulletin.dismissed = true;
  adopt(bulletin);
}

void Member::call_roll() {
  bulletin_.roll_call += random_();  // so that no answer to another root's call fits this one
  bulletin_.calls_retired = death_suspected_at_.has_value();
  news_for_children_ = true;
  sample();
}

std::optional<Ending> Member::judge_loss() {
  if (death_is_proved()) return Ending{judge_->verdict_on_loss()};
  const Duration missing = judge_->longest_missing(facts_.launched);
  if (missing < timing_.loss) return std::nullopt;
  if (const auto hosting = judge_->time_with_ranks()) {
    // The first hosts to come back from a partition must not condemn the others.
    return *hosting < timing_.loss ? std::nullopt
                                   : std::optional(Ending{judge_->verdict_on_loss()});
  }

  // With no rank in sight, it may be this part of the tree that is cut off from a healthy job.
  // A launcher is told sooner, once it has had the time to find a better root.
  const bool waited = bulletin_.attended ? now_ - launcher_came_at_ >= timing_.loss
                                         : is_launcher() || missing >= timing_.patience;
  if (!waited) return std::nullopt;
  return Ending{judge_->verdict_on_loss(), false};
}

bool Member::is_close_to_verdict() const {
  return is_root() && !facts_.ending && judge_->time_with_ranks() &&
         judge_->longest_missing(facts_.launched) > timing_.loss / 2;
}

// The dead node may have handed its ranks on just before it died. So everyone else must have
// reported after a short grace, and still nobody has them.
bool Member::death_is_proved() {
  if (!judge_->loss_is_certain()) {
    death_suspected_at_.reset();
    return false;
  }
  if (!death_suspected_at_) {
    death_suspected_at_ = now_;
    death_roll_called_ = false;
  }
  if (death_roll_called_) return roll_call_answered();
  if (now_ - *death_suspected_at_ >= timing_.death_grace) {
    death_roll_called_ = true;
    call_roll();
  }
  return false;
}

bool Member::may_dismiss() const {
  if (bulletin_.attended || is_launcher()) return !judge_->awaits_anyone();
  if (has_given_up() || now_ - ended_at_ >= spec_.unattended_timeout) return true;
  return is_left_behind();
}

// A part of the job that was cut off, or has missed the dismissal: nobody will come to attach to
// it.
bool Member::is_left_behind() const {
  if (launcher_lost_at_ && now_ - *launcher_lost_at_ < timing_.loss) return false;
  if (facts_.ending->told_launcher && now_ - ended_at_ >= timing_.loss &&
      !judge_->awaits_anyone()) {
    return true;
  }
  if (!launcher_lost_at_) return false;

  // The launcher vanished together with hosts, and the job ended about then.
  const Duration margin = timing_.loss + 2 * timing_.silence;
  return judge_->lost_host_between(std::max(*launcher_lost_at_, ended_at_) - margin,
                                   *launcher_lost_at_ + 2 * timing_.silence);
}

void Member::name_absentees() {
  if (!facts_.launched || facts_.ending || !table_.hosts_ranks()) return;
  const std::size_t enough = actions_.size() + absentees_per_heartbeat;
  for (NodeId step = 0; step < spec_.node_count() && actions_.size() < enough; ++step) {
    absentee_cursor_ = (absentee_cursor_ + 1) % spec_.node_count();
    if (judge_->silence_of(absentee_cursor_) >= timing_.silence) {
      actions_.emplace_back(Absent{absentee_cursor_});
    }
  }
}

}  // namespace ferry::protocol::tree
