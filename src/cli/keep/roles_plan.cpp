#include "cli/keep/roles_plan.h"

namespace ferry::cli {

RolePlan plan_role(const scheduler::Roster& roster, const std::string& role,
                   const std::set<std::string>& leaving, bool is_free,
                   const std::string& recorded) {
  const bool is_first = roster.first.contains(role);
  RolePlan plan{.holder = is_first ? nullptr : roster.find(recorded)};
  if (!is_first && plan.holder == nullptr) plan.holder = roster.holder_of(role);
  const bool is_wanted =
      !is_first && (plan.holder == nullptr || leaving.contains(plan.holder->allocation));
  for (const scheduler::Member& member : roster.members) {
    if (member.role != role || &member == plan.holder) continue;
    const bool is_fit = plan.successor == nullptr && !leaving.contains(member.allocation);
    if (is_fit && (is_wanted || !is_free)) {
      plan.successor = &member;
    } else if (is_free || member.node.empty()) {
      plan.needless.push_back(member.allocation);
    }
  }
  plan.requests = is_wanted && plan.successor == nullptr;
  plan.carries = is_wanted && plan.holder != nullptr && plan.successor != nullptr &&
                 !plan.successor->node.empty();
  return plan;
}

Instant time_to_warn(Instant noticed, Instant ends_at, Duration lead) {
  return std::max(ends_at - lead, noticed + (ends_at - noticed) / 2);
}

void Standstill::note(DrainPace pace, Instant now) {
  if (pace == DrainPace::copies) length_ = {};
  if (pace == DrainPace::stands_still && since_ != never) length_ += now - since_;
  since_ = pace == DrainPace::stands_still ? now : never;
}

bool are_ranks_stuck(const std::set<JobId>& live, std::optional<JobId> refused, bool stands_still) {
  return (refused && live.contains(*refused)) || (stands_still && !live.empty());
}

Warned next_warning(const EndOfHolder& end, const std::optional<scheduler::Warning>& asked,
                    Warned so_far, Instant now) {
  const Duration notice = end.ends_at - end.noticed;
  if (asked && so_far == Warned::not_yet && (end.is_refused || !end.has_successor) &&
      now >= time_to_warn(end.noticed, end.ends_at, asked->lead))
    return Warned::as_asked;
  // SIGTERM would cut short what the job does upon its own signal.
  const Duration lead = asked ? notice / 4 : notice / 2;
  return end.is_preempted && end.is_refused && now >= end.ends_at - lead ? Warned::with_sigterm
                                                                         : so_far;
}

}  // namespace ferry::cli
