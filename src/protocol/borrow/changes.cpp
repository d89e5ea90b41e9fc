#include "protocol/borrow/changes.h"

#include "protocol/borrow/roles.h"

namespace ferry::protocol::borrow {

void Changes::on_join_begun(const Join& join, Loan loan) {
  entries_[join.role] = {join, std::move(loan), spec_.nodes[join.place].generation()};
}

void Changes::on_join_ended(const std::string& role, std::optional<std::string> failure) {
  Entry& entry = entries_.at(role);
  entry.stage = Stage::ended;
  entry.failure = std::move(failure);
  repeat();
}

void Changes::vacate(NodeId node, Duration unix_time) {
  const NodeSpec& machine = spec_.nodes[node];
  if (machine.is_vacant()) return void(actions_.emplace_back(NotLeft{node}));
  exits_.try_emplace(node, Exit{machine, vacated(machine, unix_time)});
  repeat();
}

void Changes::repeat() {
  if (has_round_) return;
  BeginRound round;
  for (auto& [role, entry] : entries_) {
    if (entry.stage != Stage::ended) continue;
    entry.stage = Stage::in_round;
    has_round_ = true;
  }
  for (auto& [node, exit] : exits_) {
    exit.stage = Stage::in_round;
    round.vacated.push_back({node, exit.vacated});
    has_round_ = true;
  }
  if (has_round_) actions_.emplace_back(std::move(round));
}

// A machine that has got the place stays the job's, even if its agent has then failed. It is given
// back like any node that is lost. A lender may also name one that the job has already.
bool Changes::is_to_release(const Entry& entry) const {
  const bool has_place = spec_.nodes[entry.join.place].generation() != entry.before;
  return !has_place &&
         std::ranges::none_of(spec_.nodes, [&loan = entry.loan](const NodeSpec& node) {
           return node.name == loan.machine &&
                  (loan.allocation.empty() || node.allocation == loan.allocation);
         });
}

void Changes::on_round_ended(const std::set<NodeId>& accepted, bool has_spec_of_root) {
  has_round_ = false;
  std::erase_if(exits_, [&](const auto& place) {
    const auto& [node, exit] = place;
    if (accepted.contains(node) || shows(spec_.nodes[node], exit.vacated)) {
      actions_.emplace_back(Left{node, exit.machine});
    } else if (exit.stage == Stage::in_round && has_spec_of_root) {
      actions_.emplace_back(NotLeft{node});
    } else {
      return false;
    }
    return true;
  });
  for (auto& [role, entry] : entries_) {
    if (entry.stage == Stage::in_round && entry.failure && !has_spec_of_root)
      entry.stage = Stage::ended;
  }
  std::erase_if(entries_, [&](const auto& of_role) {
    const Entry& entry = of_role.second;
    if (entry.stage != Stage::in_round) return false;
    if (entry.failure) {
      actions_.emplace_back(
          NotJoined{entry.join, entry.loan, *entry.failure, is_to_release(entry)});
    } else {
      actions_.emplace_back(Joined{entry.join, entry.loan});
    }
    return true;
  });
  if (has_spec_of_root) repeat();
}

std::vector<Loan> Changes::joining() const {
  std::vector<Loan> loans;
  for (const auto& [role, entry] : entries_) {
    if (entry.stage == Stage::under_way || entry.failure) loans.push_back(entry.loan);
  }
  return loans;
}

}  // namespace ferry::protocol::borrow
