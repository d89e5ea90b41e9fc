#include "cli/home/role_delivery.h"

#include "cli/rejoin/old_files.h"
#include "cli/rejoin/role_files.h"
#include "protocol/borrow/roles.h"

namespace ferry::cli {
namespace {

using protocol::NodeSpec;
using protocol::borrow::Holder;
using protocol::borrow::RoleFiles;
using namespace protocol::home;

// Where the files of the machine on which a role's ranks began have gone.
struct Delivery {
  const NodeSpec* machine = nullptr;  // of that role
  std::string loss;
};

Delivery find_delivery(const protocol::JobSpec& spec, const NodeSpec& place,
                       const std::vector<HolderReport>& reports) {
  const std::string& first = protocol::borrow::first_machine_of(place);
  const std::optional<NodeId> home = protocol::borrow::home_of(spec, place.role);
  Delivery delivery{home ? &spec.nodes[*home] : nullptr};
  for (const HolderReport& report : reports) {
    for (const Outcome& outcome : report.outcomes) {
      if (outcome.first_node != first) continue;
      const bool is_settled = outcome.kind == Outcome::Kind::settled;
      const std::string& holder = outcome.refuge.empty() ? report.holder : outcome.refuge;
      const auto node = std::ranges::find(spec.nodes, holder, &NodeSpec::name);
      if (is_settled && (node == spec.nodes.end() || node->role != place.role))
        return {.loss = fmt::format("have stayed on {}, since no node came in time", holder)};
      if (outcome.is_deferred || outcome.kind == Outcome::Kind::lost ||
          (outcome.summary.has_other_in_place && (is_settled || !outcome.successor.empty())))
        return {.loss = "have not all got their names on its next machine"};
      if (is_settled) delivery.machine = &*node;
    }
  }
  return delivery;
}

// Another run may have delivered the role's files to another machine.
std::string describe_delivery(const protocol::JobSpec& spec, const NodeSpec& place,
                              const Delivery& delivery, const RoleFiles& files) {
  const std::string& first = protocol::borrow::first_machine_of(place);
  if (!delivery.loss.empty()) return RoleRecord::lost(place.role, delivery.loss);
  if (delivery.machine == nullptr) return "";
  const Holder holder = holder_on(spec, *delivery.machine);
  const bool is_named = files.state == RoleFiles::State::named;
  if (is_named && files.holder == holder) return "";
  if (!is_named) return RoleRecord::named(place.role, holder);
  if (files.holder.machine != first) {
    return RoleRecord::lost(place.role, fmt::format("are partly on {}, and partly on {}",
                                                    files.holder.machine, holder.machine));
  }
  if (files.has_changed)
    return RoleRecord::lost(place.role, fmt::format("had changed on {} after their move", first));
  return RoleRecord::left(place.role, first, true) + RoleRecord::named(place.role, holder);
}

}  // namespace

protocol::JobSpec without_gone_machines(protocol::JobSpec spec, const StoreTable& stores) {
  const StoreEntries owed = stores.owed();
  if (spec.agents.launcher != protocol::Launcher::slurm || !spec.rejoin_config.borrows ||
      owed.empty())
    return spec;
  const Result<scheduler::Roster> roster = scheduler::read_roster(spec.agents.allocation);
  if (!roster || !roster->has_first) return spec;
  for (NodeId id = 0; id < spec.node_count(); ++id) {
    NodeSpec& node = spec.nodes[id];
    const bool is_held = node.allocation.empty() ? roster->first.contains(node.name)
                                                 : roster->find(node.allocation) != nullptr;
    if (!is_held && std::ranges::count(owed, node.name, &StoreEntry::holder) == 0 &&
        std::ranges::any_of(spec.others_after(id),
                            [&](NodeId other) { return spec.share_a_role(id, other); }))
      node = protocol::borrow::vacated(node, unix_time());
  }
  return spec;
}

Result<> record_delivery(const protocol::JobSpec& spec, const StoreTable& stores,
                         const std::vector<HolderReport>& reports) {
  if (!spec.rejoin_config.borrows) return {};
  std::set<std::string> had_files;
  for (const StoreEntry& store : stores.all()) {
    if (store.was_used && !store.held_nothing) had_files.insert(store.first_node);
  }
  if (had_files.empty()) return {};
  const RoleRecord record = FERRY_TRY(read_role_record(spec.agents.allocation));
  std::string lines;
  for (const NodeId node : std::set(spec.first_nodes.begin(), spec.first_nodes.end())) {
    const NodeSpec& place = spec.nodes[node];
    const std::string& first = protocol::borrow::first_machine_of(place);
    if (!had_files.contains(first)) continue;
    const Delivery delivery = find_delivery(spec, place, reports);
    if (delivery.machine == nullptr || delivery.machine->name != first)
      note_old_files(spec.agents.allocation, first);
    lines += describe_delivery(spec, place, delivery, record.files_of(place.role));
  }
  return add_to_role_record(spec.agents.allocation, lines);
}

}  // namespace ferry::cli
