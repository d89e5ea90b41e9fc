#include "agent/home/store_search.h"

#include <algorithm>

#include "agent/contact.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_notes.h"
#include "image/home/store_marks.h"
#include "image/local/in_time.h"
#include "image/local/left_stores.h"

namespace ferry::agent::home {
namespace {

namespace local = image::local;
using protocol::home::Sighting;

// A node reads only its own log of a job, since the command has read the others that it can see.
StoreTable read_table(const Search& search) {
  const auto logged = local::in_time([job = search.gather.job, self = search.self] {
    if (job) return read_store_log(record_path(*job, self, store_log_extension));
    return read_stores({}).map(&StoreTable::all);
  });
  StoreTable table;
  table.merge(logged.value_or(StoreEntries()));
  table.merge(search.gather.stores);
  return table;
}

SightedStore sight_absent(const StoreEntry& entry) {
  if (entry.is_whole_copy()) return {entry, Sighting::absent, "none is found on its disks"};
  if (entry.disk == 0 || entry.disk == local::disk_of(entry.path))
    return {entry, Sighting::absent, entry.path + " is gone"};
  return {entry, Sighting::disk_absent, "the disk of " + entry.path + " is not mounted"};
}

// A removal that was cut short may have taken the lock, and then looks like a store being made.
SightedStore sight(StoreEntry entry) {
  if (entry.stage == StoreStage::obsolete && local::is_absent(entry.path + "/lock") &&
      local::is_absent(entry.tree()) && !local::is_absent(entry.path))
    std::ignore = local::remove_stored_root({entry.path});
  const auto store = local::take_store(entry.path);
  if (!store) {
    const bool is_busy = store.error().error_number == EWOULDBLOCK;
    return {entry, is_busy ? Sighting::busy : Sighting::unreadable, store.error().message};
  }
  if (!*store) return sight_absent(entry);
  if (image::home::has_mark((*store)->roots().front(), image::home::StoreMark::kept))
    entry.stage = std::max(entry.stage, StoreStage::kept);
  return {entry, Sighting::found, "", *store};
}

// One that is busy and has no record is no store yet, or any more.
void add_unlisted(const std::string& path, const Search& search, const StoreTable& table,
                  Findings& findings) {
  const Result<local::StoredRoot> root = local::read_stored_root(path);
  if (root && !search.gather.covers(root->record.job)) return;
  StoreEntry entry = root ? entry_of(*root, search.self, StoreStage::live)
                          : StoreEntry{.holder = search.self, .path = path};
  entry.disk = local::disk_of(path);
  SightedStore sighted = sight(table.latest(entry));
  const bool is_busy_store = root && sighted.sighting == Sighting::busy;
  if (sighted.store || sighted.sighting == Sighting::unreadable || is_busy_store)
    findings.stores.push_back(std::move(sighted));
}

// Without a record, only this shows that a store may have been missed.
void add_failed_directories(const Search& search, Findings& findings) {
  for (const std::string& directory : search.gather.directories) {
    if (!local::directory_answers(directory))
      findings.stores.push_back({{}, Sighting::unreadable, "cannot search " + directory});
  }
}

}  // namespace

local::Scope scope_of_search(std::vector<std::string> directories) {
  return {.own_paths = {ferry_home()}, .declared = {.local = std::move(directories)}};
}

Result<Findings> search_stores(const Search& search) {
  StoreTable table = read_table(search);
  Findings findings;
  for (const StoreEntry& entry : table.all()) {
    if (search.gather.covers(entry.job)) findings.on_record[entry.job].push_back(entry);
  }
  std::set<std::string> seen = search.taken;
  const auto is_due = [&](const StoreEntry& entry) {
    return entry.holder == search.self && search.gather.covers(entry.job);
  };
  for (const StoreEntry& entry : table.open()) {
    if (is_due(entry) && !entry.is_whole_copy() && seen.insert(entry.path).second)
      findings.stores.push_back(sight(entry));
  }
  if (search.covers_disks) {
    for (const auto& path :
         FERRY_TRY(local::find_stores(scope_of_search(search.gather.directories)))) {
      if (seen.insert(path).second) add_unlisted(path, search, table, findings);
    }
  }
  if (!search.gather.job) add_failed_directories(search, findings);
  for (const SightedStore& sighted : findings.stores) table.merge({sighted.entry});
  for (const StoreEntry& entry : table.open()) {
    if (is_due(entry) && entry.is_whole_copy()) findings.stores.push_back(sight_absent(entry));
  }
  return findings;
}

}  // namespace ferry::agent::home
