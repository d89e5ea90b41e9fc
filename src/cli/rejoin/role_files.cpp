#include "cli/rejoin/role_files.h"

#include "cli/launch/allocation_notes.h"
#include "cli/reach.h"
#include "cli/rejoin/role_locks.h"

namespace ferry::cli {
namespace {

using protocol::borrow::Start;
using protocol::borrow::Stores;

constexpr const char* roles_note = "roles";

}  // namespace

Result<RoleRecord> read_role_record(const std::string& first) {
  return RoleRecord(FERRY_TRY(read_allocation_record(first, roles_note)));
}

Result<> add_to_role_record(const std::string& first, const std::string& lines) {
  const Result<> added =
      lines.empty() ? Result<>() : append_allocation_note(first, roles_note, lines);
  if (added) return {};
  return fail("cannot record where the script's local files are: {}", added.error().message);
}

Result<> update_role_record(const std::string& first, const std::set<std::string>& roles,
                            const DescribeRole& describe) {
  const std::vector<OwedStore> owed = FERRY_TRY(read_owed_stores(first));
  const RoleRecord record = FERRY_TRY(read_role_record(first));
  std::string lines;
  for (const std::string& name : roles) lines += describe(name, {name, record, owed});
  return add_to_role_record(first, lines);
}

protocol::borrow::Holder holder_on(const protocol::JobSpec& spec, const protocol::NodeSpec& node) {
  return {node.allocation.empty() ? spec.agents.allocation : node.allocation, node.name};
}

// The record must not have changed while the queue was read, or it might name a later allocation.
Result<ScriptFiles> ScriptFiles::read(const std::string& first) {
  const std::string before = FERRY_TRY(read_allocation_record(first, roles_note));
  ScriptFiles read;
  read.first_ = first;
  read.record_ = RoleRecord(before);
  read.roster_ = FERRY_TRY(scheduler::read_roster(first));
  read.owed_ = FERRY_TRY(read_owed_stores(first));
  if (FERRY_TRY(read_allocation_record(first, roles_note)) != before)
    return ScriptFiles::read(first);
  return read;
}

// A node that is still in the first allocation gets its files back, whatever was recorded before a
// shrink that has failed.
ScriptFiles::Role ScriptFiles::role(const std::string& name) const {
  if (roster_.first.contains(name)) {
    return {.files = {.state = protocol::borrow::RoleFiles::State::named,
                      .holder = {first_, name},
                      .has_changed = record_.files_of(name).has_changed},
            .may_have_names = true,
            .start = Start::on_holder};
  }
  const protocol::borrow::Role judge = rules(name);
  Role role{judge.files(), judge.may_have_names()};
  const scheduler::Member* held = roster_.find(role.files.holder.allocation);
  for (const OwedStore& store : judge.stores_away(held != nullptr)) {
    if (role.stores == Stores::of_live_run) break;
    const bool lives =
        RoleLocks(first_).has_launcher(store.run) || job_answers(agent::format_job_id(store.run));
    role.stores = lives ? Stores::of_live_run : Stores::of_ended_run;
    role.run = store.run_name;
  }
  role.start = judge.judge_start(held != nullptr, role.stores);
  role.member = held != nullptr ? held : roster_.holder_of(name);
  return role;
}

std::string describe_obstacle(const std::string& name, const ScriptFiles::Role& role) {
  const protocol::borrow::RoleFiles& files = role.files;
  if (!files.why_lost.empty()) return fmt::format("the local files of {} {}", name, files.why_lost);
  if (role.start == Start::after_run) {
    return fmt::format(
        "job {} has brought the local files of {} along, and only its own ranks see them until it "
        "ends",
        role.run, name);
  }
  if (role.stores == Stores::of_ended_run) {
    return fmt::format(
        "job {} has ended with the local files of {} still in its copy; run `ferry recover`",
        role.run, name);
  }
  if (files.holder.allocation.empty())
    return fmt::format(
        "the local files of {} have stayed with its ranks, since no node came in time", name);
  return fmt::format("Slurm's job {} for {} has ended before its local files had moved",
                     files.holder.allocation, name);
}

}  // namespace ferry::cli
