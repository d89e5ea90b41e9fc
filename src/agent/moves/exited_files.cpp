#include "agent/moves/exited_files.h"

#include "agent/hold_point.h"
#include "agent/home/store_notes.h"
#include "agent/moves/seals.h"
#include "image/files/exited_files.h"
#include "image/local/changes.h"
#include "image/local/departure.h"
#include "image/local/early_list.h"

namespace ferry::agent {

namespace {

// The path of a file that has changed, and that a node with those disks does not see. Empty if
// there is none.
Result<std::string> find_only_copy(const image::local::Scope& scope, const StorePtr& store,
                                   const image::local::Disks& other_disks,
                                   bool is_first_node_gone) {
  const auto estimate = FERRY_TRY(image::local::Departure(scope, store).inspect(other_disks));
  if (store && is_first_node_gone && !estimate.roots.empty()) return estimate.roots.front();
  if (estimate.changed_files > 0) return estimate.changed_example;
  if (!store) return estimate.root_with_removal;
  for (const image::local::StoredRoot& root : store->roots()) {
    if (store->can_do_without(root)) continue;
    const auto changes = FERRY_TRY(image::local::compare_with_origin(root)).changed_paths();
    if (!changes.empty()) return root.top() + "/" + changes.back();
    // The ranks have renamed a file away and back, and the first node may have followed only once.
    if (has_gone_ahead(FERRY_TRY(read_ledger(root)), image::local::Ahead::removals))
      return root.top();
    // The first node has given no receipt for what was written there, and may have lost it.
    for (const auto& [path, state] : FERRY_TRY(image::local::read_origin(root))) {
      if (S_ISREG(state.mode) && state.size > 0 && state.changed >= root.record.started)
        return root.top() + "/" + path;
    }
  }
  return "";
}

}  // namespace

bool ExitedFiles::sync(const AcceptedLosses& accepted) {
  if (step_ != Step::idle) return step_ == Step::synced;
  if (move_context_.ranks.is_cleaning_up()) return false;
  std::vector<std::pair<std::shared_ptr<const Fd>, std::string>> ranks;
  for (const auto& [rank, notes] : move_context_.ranks.notes_of_exited())
    ranks.emplace_back(notes, move_context_.context.spec.part_of(rank).working_directory);
  hung_rank_ = move_context_.ranks.rank_with_hung_cleanup();
  if (ranks.empty()) return true;
  std::map<StorePtr, image::local::Scope> left;
  std::set<StorePtr> homeless;  // their first machines have been given back
  for (const auto& [store, rank] :
       move_context_.stores.left_by_exited(move_context_.ranks.reports())) {
    if (other_disks_ && !accepted.has(Loss::exited_files))
      left[store] = move_context_.local_scope(rank, accepted);
    const protocol::JobSpec& spec = move_context_.context.spec;
    if (spec.rejoin_config.borrows && spec.nodes[spec.first_nodes[rank]].generation() > 0)
      homeless.insert(store);
  }
  step_ = Step::syncing;
  worker_.run(
      [ranks, left, homeless, disks = other_disks_]() -> Result<Synced> {
        Synced synced;
        for (const auto& [notes, directory] : ranks) {
          const Result<> done = image::sync_exited_files(*notes, directory, synced.local);
          if (!done) return Synced{std::move(synced.local), done.error().message};
        }
        for (const auto& [store, scope] : left) {
          const std::string path =
              FERRY_TRY(find_only_copy(scope, store, *disks, homeless.contains(store)));
          if (!path.empty()) synced.only_copy = path;
          if (path.empty() && store) synced.unchanged.push_back(store);
        }
        return synced;
      },
      [this, number = ++syncs_](Result<Synced> synced) {
        if (synced && !is_dry_run_) remove(synced->unchanged);
        if (number != syncs_) return;
        synced_ = synced ? std::move(*synced) : Synced{.failure = synced.error().message};
        step_ = Step::synced;
        move_context_.on_change();
      });
  return false;
}

// Once the job is ending, the stores belong to their return home.
void ExitedFiles::remove(const std::vector<StorePtr>& unchanged) {
  if (move_context_.ended) return;
  for (const StorePtr& store : unchanged) {
    std::map<NodeId, CopyDiscarded> news;
    for (const Rank rank : move_context_.stores.exited_with(store))
      news[move_context_.context.spec.first_nodes[rank]].ranks.push_back(rank);
    move_context_.stores.forget(store);
    const auto discarding = move_context_.begin_discard();
    worker_.run([store, log = move_context_.context.store_log, discarding] {
      HoldPoint::block("exited.discard");
      if (const Result<> removed = home::discard(*log, *store); !removed)
        say("an unchanged copy of the job's local files stays: {}", removed.error().message);
    });
    // Until the discard is on record, a return of the copy needs the seals.
    worker_.run([] { return Result<>(); },
                [this, news, discarding](const Result<>& has_ended) {
                  if (!has_ended) return;
                  for (const auto& [node, copy] : news)
                    move_context_.context.mesh.send(node, net::Topic::seals, copy);
                });
  }
}

std::string ExitedFiles::failure(const AcceptedLosses& accepted) const {
  if (accepted.has(Loss::exited_files)) return "";
  const std::string node = move_context_.name_of(move_context_.context.self);
  const std::string cure = fmt::format("give --accept {}", name_of(Loss::exited_files));
  if (hung_rank_) {
    return fmt::format(
        "rank {} has exited on {}, and its last processes do not end, so ferry cannot tell what it "
        "has left there; mend that, or {}",
        *hung_rank_, node, cure);
  }
  if (!synced_.failure.empty())
    return fmt::format("a rank has exited on {}: {}; mend that, or {}", node, synced_.failure,
                       cure);
  std::string path = synced_.only_copy;
  for (const image::File& file : synced_.local.files) {
    if (!seen_devices_.contains(file.device)) path = file.path;
  }
  if (path.empty() && !other_disks_ &&
      !move_context_.stores.left_by_exited(move_context_.ranks.reports()).empty())
    path = "its local files";
  if (path.empty()) return "";
  return fmt::format(
      "{} has the only copy of {}, from a rank that has exited; move that rank's files to "
      "another machine, or {}",
      node, path, cure);
}

void ExitedFiles::on_seen(const SeenElsewhere& seen) {
  seen_devices_.insert(seen.devices.begin(), seen.devices.end());
  if (seen.disks.boot_id.empty()) return;
  if (!std::exchange(other_disks_, seen.disks)) reset();
}

void ExitedFiles::reset() {
  step_ = Step::idle;
  ++syncs_;
  synced_ = {};
}

}  // namespace ferry::agent
