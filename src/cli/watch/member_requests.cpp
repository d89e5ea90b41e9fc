#include "cli/watch/member_requests.h"

#include <algorithm>

#include "base/timeouts/rejoin.h"

namespace ferry::cli {

using scheduler::Member;
using scheduler::Roster;

void MemberRequests::ask(const Ask& wish) {
  Role& role = roles_[wish.role];
  role.state = Role::State::asked;
  role.wish = wish;
  wants_look_ = true;
}

void MemberRequests::withdraw(const std::string& role) {
  roles_[role].state = Role::State::withdrawn;
  wants_look_ = true;
}

// The driver has ended it already, unless that has failed.
void MemberRequests::release(const std::string& allocation, Instant now) {
  joined_.erase(allocation);
  leaving_.erase(allocation);
  spent_.insert(allocation);
  next_review_ = std::min(next_review_, now + timeouts::give_back_retry);
}

// Many wishes come together, and one answer serves them all.
Instant MemberRequests::deadline() const {
  if (is_reading_) return never;
  return wants_look_ ? read_at_ + timeouts::borrow_retry_min / 2 : next_review_;
}

void MemberRequests::tick(Instant now) {
  if (now < deadline()) return;
  is_reading_ = true;
  actions_.emplace_back(ReadQueue{});
}

void MemberRequests::on_queue(const Result<Roster>& roster, const std::set<std::string>& unfit,
                              Instant now) {
  is_reading_ = wants_look_ = false;
  read_at_ = now;
  for (const protocol::NodeSpec& node : spec_.nodes) joined_.erase(node.allocation);
  if (roster && !roster->doubles.empty()) actions_.emplace_back(EndDoubles{roster->doubles});
  const Names excluded = find_excluded(unfit);
  const std::size_t spent_before = spent_.size();
  bool has_withdrawn = false;
  for (auto& [name, role] : roles_) {
    if (roster) follow(name, role, *roster, now);
    has_withdrawn |= role.state == Role::State::withdrawn;
    if (role.state != Role::State::asked) continue;
    role.state = Role::State::answered;
    if (roster) {
      answer(role, *roster, excluded);
    } else {
      actions_.emplace_back(Refuse{name, roster.error().message});
    }
  }
  const bool is_due = now >= next_review_ || spent_.size() > spent_before;
  if (roster && is_due) end_spent(*roster);
  if (spent_.empty() && !has_withdrawn) {
    next_review_ = never;
    review_delay_ = {};
  } else if (is_due || next_review_ == never) {
    review_delay_ =
        std::clamp(2 * review_delay_, timeouts::give_back_retry, timeouts::borrow_retry_max);
    next_review_ = now + review_delay_;
  }
}

// A member that runs, and that somebody else has asked for, is left to them.
void MemberRequests::follow(const std::string& name, Role& role, const Roster& roster,
                            Instant now) {
  const std::set<std::string> known = std::exchange(role.known, {});
  for (const Member& member : roster.members) {
    if (member.role != name) continue;
    role.known.insert(member.allocation);
    if (role.doubt_end && !known.contains(member.allocation))
      role.requested.insert(member.allocation);
    if (is_in_job(member) || leaving_.contains(member.allocation)) {
      role.requested.erase(member.allocation);
    } else if (role.state == Role::State::withdrawn &&
               (role.requested.erase(member.allocation) > 0 || member.node.empty())) {
      spent_.insert(member.allocation);
    }
  }
  std::erase_if(role.requested, [&](const std::string& id) { return !role.known.contains(id); });
  if (role.doubt_end && now >= *role.doubt_end) role.doubt_end.reset();
  if (role.state == Role::State::withdrawn && !role.doubt_end) role.state = Role::State::idle;
}

void MemberRequests::answer(Role& role, const Roster& roster, const Names& excluded) {
  const std::string& name = role.wish.role;
  const Member* waiting = nullptr;
  for (const Member& member : roster.members) {
    if (member.role != name || is_in_job(member) || leaving_.contains(member.allocation) ||
        spent_.contains(member.allocation) || member.is_preempted)
      continue;
    if (!member.node.empty()) return void(actions_.emplace_back(Offer{member}));
    waiting = &member;
  }
  if (waiting == nullptr && (!roster.has_first || roster.is_ending))
    return void(actions_.emplace_back(Refuse{name, "the job's first allocation has ended"}));
  // A node that the job has given back meanwhile may be the only one to come.
  const bool is_outdated = role.excluded != excluded;
  role.excluded = excluded;
  if (waiting == nullptr) return void(actions_.emplace_back(Submit{role.wish, roster, excluded}));
  if (is_outdated) actions_.emplace_back(Exclude{*waiting, excluded});
  actions_.emplace_back(Refuse{name, waiting->reason.empty()
                                         ? ""
                                         : fmt::format("job {} waits in Slurm's queue ({})",
                                                       waiting->allocation, waiting->reason)});
}

void MemberRequests::end_spent(const Roster& roster) {
  std::erase_if(spent_, [&](const std::string& id) {
    const Member* member = roster.find(id);
    return member == nullptr || is_in_job(*member);
  });
  if (!spent_.empty()) actions_.emplace_back(EndUnused{spent_});
}

void MemberRequests::on_submitted(const std::string& role, const Result<std::string>& allocation,
                                  Instant now) {
  if (allocation) {
    roles_[role].requested.insert(*allocation);
  } else {
    roles_[role].doubt_end = now + timeouts::late_request;
  }
}

bool MemberRequests::is_in_job(const Member& member) const {
  return joined_.contains(member.allocation) ||
         std::ranges::count(spec_.nodes, member.allocation, &protocol::NodeSpec::allocation) > 0;
}

MemberRequests::Names MemberRequests::find_excluded(std::set<std::string> unfit) const {
  unfit.insert(spec_.rejoin_config.excluded.begin(), spec_.rejoin_config.excluded.end());
  for (const protocol::NodeSpec& node : spec_.nodes) {
    if (!node.is_vacant()) unfit.insert(node.name);
  }
  return {unfit.begin(), unfit.end()};
}

}  // namespace ferry::cli
