#include "cli/rejoin/role_files.h"

#include "agent/home/returns_directory.h"
#include "base/log.h"
#include "cli/launch/allocation_notes.h"
#include "cli/reach.h"
#include "cli/rejoin/old_files.h"

namespace ferry::cli {
namespace {

using protocol::NodeSpec;

constexpr std::string_view displaced_prefix = "on ";  // and a node that has another role

void write_files_note(const std::string& first, const std::string& role, const std::string& text) {
  if (const Result<> noted = write_allocation_note(first, "files-" + role, text); !noted)
    say("cannot record where the local files of {} are: {}", role, noted.error().message);
}

}  // namespace

std::string allocation_with_files(const std::string& first, const std::string& role) {
  return read_allocation_note(first, "files-" + role);
}

void forget_files_of(const std::string& first, const std::string& role) {
  if (!allocation_with_files(first, role).empty()) write_files_note(first, role, "");
}

Result<> check_files_of_roles(const protocol::JobSpec& spec, const scheduler::Roster& roster) {
  for (const NodeId node : std::set(spec.first_nodes.begin(), spec.first_nodes.end())) {
    const std::string& role = spec.nodes[node].name;
    const std::string note = allocation_with_files(spec.agents.allocation, role);
    if (note.empty() || roster.first.contains(role) || roster.find(note) != nullptr) continue;
    if (note.starts_with(displaced_prefix))
      return fail("the local files of {} have stayed {}, since no node came in time", role, note);
    return fail("Slurm's job {} for {} has ended before its local files had moved", note, role);
  }
  return {};
}

std::optional<std::string> find_run_with_files(const protocol::JobSpec& spec,
                                               const scheduler::Roster& roster) {
  std::set<std::string> used;
  for (const NodeId node : spec.first_nodes) {
    if (const auto* member = roster.holder_of(spec.nodes[node].name)) used.insert(member->node);
  }
  const auto is_needed = [&](const protocol::home::StoreEntry& store) {
    return store.was_used && used.contains(store.holder) &&
           !roster.first.contains(store.first_node) &&
           std::ranges::count(roster.members, store.first_node, &scheduler::Member::node) == 0;
  };
  for (const Result<agent::home::Record>& record : agent::home::read_records({})) {
    if (!record || record->agents.allocation != spec.agents.allocation) continue;
    const auto stores = agent::home::read_stores(record->job);
    if (stores && std::ranges::any_of(stores->owed(), is_needed) &&
        job_answers(agent::format_job_id(record->job)))
      return record->name;
  }
  return std::nullopt;
}

void note_files_on(const protocol::JobSpec& spec, const NodeSpec& node) {
  if (!node.allocation.empty() && allocation_with_files(spec.agents.allocation, node.role).empty())
    write_files_note(spec.agents.allocation, node.role, node.allocation);
}

void note_files_leave(const protocol::JobSpec& spec, const std::string& role,
                      const std::string& allocation) {
  if (allocation_with_files(spec.agents.allocation, role) != allocation) return;
  const auto next = std::ranges::find_if(spec.nodes, [&](const NodeSpec& node) {
    return node.role == role && !node.is_vacant() && node.allocation != allocation;
  });
  write_files_note(spec.agents.allocation, role, next != spec.nodes.end() ? next->allocation : "");
}

void note_homes_of_files(const protocol::JobSpec& spec,
                         const std::vector<protocol::home::HolderReport>& reports) {
  if (spec.agents.allocation.empty() || !spec.rejoin_config.borrows) return;
  std::map<std::string, std::string> roles;  // by the machines on which ranks began
  for (const NodeId node : spec.first_nodes) {
    const NodeSpec& place = spec.nodes[node];
    roles[place.former.empty() ? place.name : place.former.front().name] = place.role;
  }
  for (const protocol::home::HolderReport& report : reports) {
    for (const protocol::home::Outcome& outcome : report.outcomes) {
      const bool is_settled = outcome.kind == protocol::home::Outcome::Kind::settled;
      const bool has_left =
          is_settled || (!outcome.successor.empty() && outcome.successor != outcome.first_node);
      if (!has_left || outcome.summary.path_count == 0 || !roles.contains(outcome.first_node))
        continue;
      note_old_files(spec.agents.allocation, outcome.first_node);
      if (!is_settled) continue;
      const std::string& role = roles.at(outcome.first_node);
      const std::string& holder = outcome.refuge.empty() ? report.holder : outcome.refuge;
      const auto node = std::ranges::find(spec.nodes, holder, &NodeSpec::name);
      const bool has_role = node != spec.nodes.end() && node->role == role;
      write_files_note(spec.agents.allocation, role,
                       has_role ? node->allocation : fmt::format("{}{}", displaced_prefix, holder));
    }
  }
}

}  // namespace ferry::cli
