#include "cli/home/replaced_machines.h"

#include <unistd.h>

#include <filesystem>

#include "agent/contact.h"
#include "agent/home/store_log.h"
#include "cli/home/recorded_job.h"
#include "image/local/early_list.h"
#include "image/local/in_time.h"
#include "image/wire.h"
#include "net/loopback.h"
#include "net/name_cache.h"

namespace ferry::cli {
namespace {

using namespace protocol::home;

std::string notes_directory() {
  return agent::ferry_home() + "/replaced";
}

std::string seal_of(const StoreEntry& store) {
  return image::local::seal_path(store.outdated_root,
                                 image::local::seal_id(store.job, store.first_node));
}

// One for each root, so that each can go by itself.
std::string note_of(const StoreEntry& store) {
  return fmt::format("{}/{:016x}", notes_directory(), image::digest_of(as_bytes(seal_of(store))));
}

std::optional<NodeId> find_first_node(const protocol::JobSpec& spec, const std::string& name) {
  for (const NodeId node : spec.first_nodes) {
    const protocol::NodeSpec& machine = spec.nodes[node];
    if (machine.name == name || machine.address.host == name) return node;
  }
  // The line may give the machine another name.
  const auto by_address = [nodes = spec.nodes,
                           first = std::set(spec.first_nodes.begin(), spec.first_nodes.end()),
                           name]() -> Result<std::optional<NodeId>> {
    const Result<std::string> ip = net::look_up_now(name);
    if (!ip || net::is_loopback_ip(*ip)) return std::nullopt;
    const auto node = std::ranges::find_if(
        first, [&](NodeId each) { return net::look_up_now(nodes[each].address.host) == ip; });
    return node != first.end() ? std::optional(*node) : std::nullopt;
  };
  return image::local::in_time(by_address).value_or(std::nullopt);
}

Result<> check_machine(const protocol::JobSpec& spec, NodeId node, const StoreEntry& store) {
  Gather question{.job = store.job, .old_files = {{seal_of(store)}}};
  question.old_files.push_back({image::local::early_list_path(
      store.outdated_root, image::local::seal_id(store.job, store.first_node))});
  if (!store.outdated_file.empty())
    question.old_files.push_back({store.outdated_file, store.outdated_change});
  CallSetting setting = FERRY_TRY(plan_calls({agent::home::record_of(spec)}, {}, question));
  setting.only_asks = true;
  StoreTable stores;
  const HolderReport report =
      FERRY_TRY(gather_from({node}, setting, stores, {spec.nodes[node].name})).front();
  if (report.has_answered && report.old_files.empty()) {
    unlink(note_of(store).c_str());
    return {};
  }
  return fail(
      "{0} was replaced in job {1}, whose later files went to its successor, so those in {2} may "
      "be outdated: {3}. Start the job on the successor, or put those files right and remove {4}",
      store.first_node, agent::format_job_id(store.job), store.outdated_root,
      report.failure.value_or(fmt::format("it still has {}", fmt::join(report.old_files, " and "))),
      note_of(store));
}

}  // namespace

Result<> note_replaced_machine(const StoreEntry& store) {
  if (store.outdated_root.empty() || access(note_of(store).c_str(), F_OK) == 0) return {};
  return agent::home::append_to_log(note_of(store), {store});
}

Result<> clear_successor(const StoreEntry& store) {
  if (store.outdated_root.empty()) return {};
  const auto is_lifted = [&](const StoreEntry& earlier) {
    return earlier.job != store.job && earlier.first_node == store.left.heir &&
           earlier.outdated_root == store.outdated_root;
  };
  std::error_code has_none;
  for (const auto& note : std::filesystem::directory_iterator(notes_directory(), has_none)) {
    const StoreEntries noted = agent::home::read_store_log(note.path()).value_or(StoreEntries());
    if (std::ranges::any_of(noted, is_lifted) && unlink(note.path().c_str()) != 0 &&
        errno != ENOENT)
      return fail_errno("cannot remove {}", note.path().string());
  }
  return {};
}

Result<> check_replaced_machines(const protocol::JobSpec& spec) {
  std::error_code has_none;
  for (const auto& note : std::filesystem::directory_iterator(notes_directory(), has_none)) {
    for (const StoreEntry& store :
         agent::home::read_store_log(note.path()).value_or(StoreEntries())) {
      if (const auto node = find_first_node(spec, store.first_node))
        FERRY_TRY(check_machine(spec, *node, store));
    }
  }
  return {};
}

}  // namespace ferry::cli
