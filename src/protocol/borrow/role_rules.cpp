#include "protocol/borrow/role_rules.h"

#include <fmt/format.h>

#include <algorithm>

namespace ferry::protocol::borrow {

Role::Role(std::string name, const RoleRecord& record, std::vector<OwedStore> owed)
    : name_(std::move(name)),
      record_(record),
      files_(record.files_of(name_)),
      owed_(std::move(owed)) {}

std::vector<OwedStore> Role::stores_away(bool is_held) const {
  std::vector<OwedStore> away;
  std::ranges::copy_if(owed_, std::back_inserter(away), [&](const OwedStore& store) {
    if (const auto left = record_.role_that_left(store.first_node, store.run)) return left == name_;
    return !is_held && store.first_node == files_.holder.machine;
  });
  return away;
}

std::set<JobId> Role::runs_away(bool is_held) const {
  std::set<JobId> runs;
  for (const OwedStore& store : stores_away(is_held)) runs.insert(store.run);
  return runs;
}

// Agents deliver by themselves, so stores that are gone have reached the holder even if no launcher
// has said so.
Start Role::judge_start(bool is_held, Stores stores) const {
  if (files_.state == RoleFiles::State::lost) return Start::never;
  if (stores == Stores::of_live_run) return Start::after_run;
  if (stores == Stores::of_ended_run) return is_held ? Start::after_recovery : Start::never;
  if (is_held) return Start::on_holder;
  return files_.state == RoleFiles::State::none ? Start::on_any_machine : Start::never;
}

bool Role::may_have_names() const {
  return files_.state == RoleFiles::State::named ||
         !std::ranges::includes(runs_away(true), files_.runs);
}

std::string Role::on_launch(const Holder& machine) const {
  const bool is_known = files_.state == RoleFiles::State::named && files_.holder == machine;
  return is_known ? "" : RoleRecord::named(name_, machine);
}

std::string Role::on_join(const Holder& machine) const {
  if (!files_.holder.allocation.empty()) return "";
  if (may_have_names())
    return RoleRecord::lost(name_, "have stayed with its ranks, since no node came in time");
  return RoleRecord::next(name_, machine);
}

// A run that has ended meanwhile may have written there after the copy.
std::string Role::on_taken(std::optional<JobId> copier) const {
  if (!may_have_names() || (copier && !files_.has_changed && !record_.has_other_ended(*copier)))
    return "";
  return RoleRecord::lost(name_,
                          fmt::format("were on {} when Slurm took it", files_.holder.machine));
}

// A machine that is not the holder has none of the role's files.
std::string Role::on_departure(const Holder& machine) const {
  return files_.holder == machine ? RoleRecord::left(name_, machine.machine, runs_away(false)) : "";
}

// Another run may have delivered the role's files to another machine.
std::string Role::on_delivery(JobId run, const Delivery& delivery) const {
  if (!delivery.loss.empty()) return RoleRecord::lost(name_, delivery.loss);
  if (!delivery.to) return "";
  const Holder& to = *delivery.to;
  if (files_.holder == to) return on_launch(to);
  const bool is_first = files_.holder.machine == delivery.first_machine &&
                        !record_.role_that_left(delivery.first_machine, run);
  if (is_first) return on_taken(run) + on_departure(files_.holder) + RoleRecord::named(name_, to);
  Role without_run = *this;
  without_run.files_.runs.erase(run);
  if (!without_run.may_have_names()) return RoleRecord::named(name_, to);
  return RoleRecord::lost(name_, fmt::format("are partly on {}, and partly elsewhere", to.machine));
}

}  // namespace ferry::protocol::borrow
