#include "cli/home/role_delivery.h"

#include "base/log.h"
#include "cli/rejoin/old_files.h"
#include "cli/rejoin/role_files.h"
#include "protocol/borrow/roles.h"

namespace ferry::cli {
namespace {

using protocol::NodeSpec;
using protocol::borrow::Delivery;
using namespace protocol::home;

// A return that has gone as expected may be in no report.
Delivery find_delivery(const protocol::JobSpec& spec, const NodeSpec& place,
                       const std::vector<HolderReport>& reports) {
  Delivery delivery{protocol::borrow::first_machine_of(place)};
  if (const auto home = protocol::borrow::home_of(spec, place.role))
    delivery.to = holder_on(spec, spec.nodes[*home]);
  for (const HolderReport& report : reports) {
    for (const Outcome& outcome : report.outcomes) {
      if (outcome.first_node != delivery.first_machine) continue;
      const bool is_settled = outcome.kind == Outcome::Kind::settled;
      const std::string& holder = outcome.refuge.empty() ? report.holder : outcome.refuge;
      const auto node = std::ranges::find(spec.nodes, holder, &NodeSpec::name);
      if (is_settled && node != spec.nodes.end()) delivery.to = holder_on(spec, *node);
      if (is_settled && (node == spec.nodes.end() || node->role != place.role)) {
        delivery.loss = fmt::format("have stayed on {}, since no node came in time", holder);
      } else if (outcome.is_deferred || outcome.kind == Outcome::Kind::lost ||
                 (outcome.summary.has_other_in_place &&
                  (is_settled || !outcome.successor.empty()))) {
        delivery.loss = "have not all got their names on its next machine";
      }
    }
  }
  return delivery;
}

}  // namespace

void record_end_of_run(const protocol::JobSpec& spec) {
  if (spec.agents.launcher != protocol::Launcher::slurm || !spec.rejoin_config.borrows) return;
  if (const auto noted = add_to_role_record(spec.agents.allocation, RoleRecord::ended(spec.id));
      !noted)
    say("{}", noted.error().message);
}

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
  std::set<std::string> had_filled_store;
  for (const StoreEntry& store : stores.all()) {
    if (!store.was_used || store.held_nothing) continue;
    had_files.insert(store.first_node);
    if (!store.is_whole_copy()) had_filled_store.insert(store.first_node);
  }
  std::set<std::string> roles;
  std::map<std::string, Delivery> deliveries;
  for (const NodeId node : spec.first_nodes) {
    const NodeSpec& place = spec.nodes[node];
    const std::string& first = protocol::borrow::first_machine_of(place);
    if (!had_files.contains(first) || deliveries.contains(place.role)) continue;
    const Delivery& delivery = deliveries[place.role] = find_delivery(spec, place, reports);
    const bool is_at_first = delivery.to && delivery.to->machine == first;
    if (!is_at_first) note_old_files(spec.agents.allocation, first);
    // Empty stores go without a call to that machine, which the carrier may have given up.
    if (!is_at_first || !delivery.loss.empty() || had_filled_store.contains(first))
      roles.insert(place.role);
  }
  if (roles.empty()) return {};
  return update_role_record(spec.agents.allocation, roles, [&](const auto& name, const auto& role) {
    return role.on_delivery(spec.id, deliveries.at(name));
  });
}

}  // namespace ferry::cli
