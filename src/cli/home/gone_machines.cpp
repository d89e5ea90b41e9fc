#include "cli/home/gone_machines.h"

#include <unistd.h>

#include <filesystem>

#include "agent/contact.h"
#include "agent/home/store_log.h"
#include "base/log.h"
#include "cli/home/recorded_job.h"
#include "cli/home/replaced_machines.h"
#include "cli/launch/drained_nodes.h"
#include "cli/launch/released_hosts.h"
#include "image/local/seal.h"
#include "image/wire.h"
#include "scheduler/members.h"
#include "scheduler/queue.h"

namespace ferry::cli {
namespace {

using namespace protocol::home;

std::string notes_of_gone_machines() {
  return agent::ferry_home() + "/outdated";
}

// The extension of a note's name.
std::string mark_of_program(const agent::home::Record& record) {
  return fmt::format(".{:016x}",
                     image::digest_of(as_bytes(record.working_directory + '\0' + record.name)));
}

// Under `ferry sbatch`, a script's files follow its roles and not the machines.
bool was_requested(const protocol::JobSpec& spec, const std::string& node) {
  if (spec.agents.launcher != protocol::Launcher::slurm) return true;
  if (!scheduler::allocation_of_ferry_sbatch().empty()) return false;
  const auto requested = scheduler::ask(scheduler::requested_nodes_of(spec.agents.allocation));
  return !requested || requested->contains(node);
}

Result<std::vector<std::string>> ask_for_old_files(const protocol::JobSpec& spec, NodeId node,
                                                   Gather question) {
  CallSetting setting =
      FERRY_TRY(plan_calls({agent::home::record_of(spec)}, {}, std::move(question)));
  setting.only_asks = true;
  StoreTable stores;
  const HolderReport report =
      FERRY_TRY(gather_from({node}, setting, stores, {spec.nodes[node].name})).front();
  if (!report.has_answered) return fail("{}", report.failure.value_or("it does not answer"));
  return report.old_files;
}

// If the job has only added files, the seal shows that the disk is the old one.
Result<> check_for_old_files(const protocol::JobSpec& spec, NodeId node, const StoreEntry& store) {
  Gather question{.job = store.job, .old_files = store.left.outdated};
  if (question.old_files.empty() || store.left.has_more) {
    question.old_files.push_back({image::local::seal_path(
        store.left.root, image::local::seal_id(store.job, store.first_node))});
  }
  const auto found = FERRY_TRY(ask_for_old_files(spec, node, question));
  return found.empty() ? Result<>() : fail("it still has {}", found.front());
}

Result<> clear_machine(const protocol::JobSpec& spec, NodeId node, const StoreEntry& store,
                       bool is_rerun) {
  const LeftFiles& left = store.left;
  if (left.has_more || (is_rerun && was_requested(spec, store.first_node)))
    FERRY_TRY(check_for_old_files(spec, node, store));
  const auto renamed = FERRY_TRY(ask_for_old_files(
      spec, node, {.job = store.job, .old_files = left.outdated, .outdated_root = left.root}));
  if (renamed.empty()) return {};
  say("{} has left job {}, whose later files went to {}; the outdated {}{} now {} "
      "the suffix .before-ferry-{:08x}",
      store.first_node, agent::format_job_id(store.job), left.heir, renamed.front(),
      renamed.size() > 1 ? fmt::format(" and {} more", renamed.size() - 1) : "",
      renamed.size() > 1 ? "have" : "has", store.job >> 32);
  return {};
}

}  // namespace

// Outside Slurm the user chooses the hosts, and can name a replaced machine's successor instead.
Result<> note_outdated_machines(const agent::home::Record& record, const StoreEntries& stores) {
  const bool is_slurms = record.agents.launcher == protocol::Launcher::slurm;
  if (!is_slurms && record.agents.launcher != protocol::Launcher::stand_in)
    note_replaced_heirs(find_successors({.nodes = record.nodes}, stores));
  for (const StoreEntry& store : stores) {
    if (store.left.root.empty() || (!is_slurms && !store.outdated_root.empty())) {
      FERRY_TRY(note_replaced_machine(store));
      FERRY_TRY(clear_successor(store));
      continue;
    }
    const std::string note =
        fmt::format("{}/{:016x}{}", notes_of_gone_machines(),
                    image::digest_of(as_bytes(store.path)), mark_of_program(record));
    if (access(note.c_str(), F_OK) != 0) FERRY_TRY(agent::home::append_to_log(note, {store}));
  }
  return {};
}

Result<> clear_gone_machines(const protocol::JobSpec& spec) {
  if (spec.agents.launcher == protocol::Launcher::stand_in) return {};
  const std::string own_mark = mark_of_program(agent::home::record_of(spec));
  std::error_code has_none;
  for (const auto& note : std::filesystem::directory_iterator(notes_of_gone_machines(), has_none)) {
    for (const StoreEntry& store :
         agent::home::read_store_log(note.path()).value_or(StoreEntries())) {
      const auto node = std::ranges::find(spec.first_nodes, store.first_node,
                                          [&](NodeId each) { return spec.nodes[each].name; });
      if (node == spec.first_nodes.end()) continue;
      const bool is_rerun = note.path().extension() == own_mark;
      if (const Result<> cleared = clear_machine(spec, *node, store, is_rerun); !cleared) {
        return fail(
            "{} has left job {}, whose later files went to {}, so those in {} may "
            "be outdated: {}. Put them right, and remove {}",
            store.first_node, agent::format_job_id(store.job), store.left.heir, store.left.root,
            cleared.error().message, note.path().string());
      }
      unlink(note.path().c_str());
    }
  }
  return {};
}

}  // namespace ferry::cli
