#include "agent/home/store_notes.h"

#include "agent/home/store_links.h"
#include "image/local/left_stores.h"

namespace ferry::agent::home {

namespace local = image::local;

StoreEntry entry_of(const local::StoredRoot& root, const std::string& holder, StoreStage stage) {
  return {.job = root.record.job,
          .holder = holder,
          .path = root.directory,
          .first_node = root.record.home_node,
          .stage = stage,
          .was_used = !root.record.was_unused,
          .arrived_used = !root.record.was_unused};
}

void note_roots(StoreLog& log, const std::vector<local::StoredRoot>& roots, StoreStage stage) {
  StoreEntries entries;
  for (const local::StoredRoot& root : roots)
    entries.push_back(entry_of(root, log.writer(), stage));
  log.note(entries);
}

// All stores of a copy are noted at once, so that nobody takes some of them for all.
local::OnStoreEvent recorder_for(const std::shared_ptr<StoreLog>& log) {
  return [log](local::StoreEvent event, std::uint64_t copy, const auto& roots) {
    if (event == local::StoreEvent::removed) return note_roots(*log, roots, StoreStage::removed);
    StoreEntries entries;
    for (const local::StoredRoot& root : roots) {
      StoreEntry& entry = entries.emplace_back(entry_of(root, log->writer(), StoreStage::arriving));
      entry.copy = copy;
      if (event == local::StoreEvent::made) entry.disk = local::disk_of(root.directory);
    }
    if (roots.empty())
      entries.push_back(at_stage({log->job(), log->writer(), copy}, StoreStage::removed));
    log->note(entries);
    if (event == local::StoreEvent::activating) log->flush();
  };
}

StoreEntry copy_of(const StoreLog& log, const local::Store& store) {
  const StoreEntry first = entry_of(store.roots().front(), log.writer(), StoreStage::arriving);
  return log.latest({.job = log.job(),
                     .holder = log.writer(),
                     .copy = log.latest(first).copy,
                     .first_node = first.first_node});
}

std::vector<protocol::home::RankEpoch> last_users_of(const StoreLog& log,
                                                     const local::Store& store) {
  std::vector<protocol::home::RankEpoch> users = copy_of(log, store).ranks;
  for (const StoreEntry& other : log.ask(&StoreTable::owed)) {
    for (const auto& later : other.ranks) {
      std::erase_if(users, [&](const auto& user) {
        return user.rank == later.rank && user.epoch < later.epoch;
      });
    }
  }
  return users;
}

void note_commit(StoreLog& log, const local::Store& store, protocol::home::RankEpoch user) {
  StoreEntry copy = at_stage(copy_of(log, store), StoreStage::live);
  copy.ranks = {user};
  log.note({copy});
}

Result<> discard(StoreLog& log, const local::Store& store,
                 const std::vector<local::StoredRoot>& roots) {
  note_roots(log, roots, StoreStage::obsolete);
  log.flush();
  Result<> removed = store.remove_roots(roots);
  if (removed) note_roots(log, roots, StoreStage::removed);
  for (const local::StoredRoot& root : roots) unlink_store(root.directory);
  log.flush();
  return removed;
}

Result<> discard(StoreLog& log, local::Store& store) {
  log.note({at_stage(copy_of(log, store), StoreStage::obsolete)});
  store.stop_watching();
  return discard(log, store, store.roots());
}

}  // namespace ferry::agent::home
