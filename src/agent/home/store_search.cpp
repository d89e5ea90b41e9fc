#include "agent/home/store_search.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "agent/contact.h"
#include "agent/home/conflict_note.h"
#include "agent/home/disk_proofs.h"
#include "agent/home/hidden_files.h"
#include "agent/home/outdated_files.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_notes.h"
#include "base/codec.h"
#include "image/home/store_marks.h"
#include "image/local/disks.h"
#include "image/local/in_time.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"
#include "image/local/status.h"
#include "image/local/uncopied_files.h"
#include "scheduler/variables.h"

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

std::vector<protocol::NodeSpec> read_machines(const Search& search) {
  if (!search.gather.job) return {};
  const std::string path = record_path(*search.gather.job, search.self, record_extension);
  return local::in_time([path] { return read_record(path); }).value_or(Record()).nodes;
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

// The nearest directory on the way to it is on a local disk, and is no mount. A sticky one is a
// /tmp that a boot has cleared.
bool may_be_under_bare_mount_point(const std::string& directory) {
  return local::in_time([directory]() -> Result<bool> {
           std::string path = directory;
           while (path.starts_with('/') && local::is_absent(path)) path = local::directory_of(path);
           struct statx nearest{};
           return image::is_on_local_disk(path, FERRY_TRY(local::describe_disks()).mounts) &&
                  statx(AT_FDCWD, path.c_str(), 0, STATX_MODE, &nearest) == 0 &&
                  (nearest.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 &&
                  (nearest.stx_mode & S_ISVTX) == 0;
         })
      .value_or(false);
}

// A record of ferry 0.2 names directories and no stores, so the first store that is found stands
// for the whole copy. One more entry stands for the rest, while a disk may not be mounted.
void add_rest_of_unlisted_copy(const StoreEntry& copy, const Search& search,
                               const StoreTable& table, Findings& findings) {
  StoreEntry rest = at_stage(copy, StoreStage::live);
  rest.copy = 1;
  std::vector<std::string> directories = search.gather.directories;
  for (const StoreEntry& store : table.all()) {  // a root may be empty since its store went home
    std::erase_if(directories, [&](const std::string& directory) {
      return !store.is_whole_copy() && store.holder == search.self &&
             local::is_within(directory, local::directory_of(store.path));
    });
  }
  const auto bare = std::ranges::find_if(directories, may_be_under_bare_mount_point);
  if (bare == directories.end())
    return findings.stores.push_back({at_stage(rest, StoreStage::removed), Sighting::absent});
  findings.stores.push_back({table.latest(rest), Sighting::disk_absent,
                             "there is none for " + *bare + ", whose disk may not be mounted"});
}

std::vector<std::string> find_old_files(const protocol::home::Gather& question) {
  std::vector<std::string> found;
  for (const auto& [path, changed] : question.old_files) {
    const auto status = local::status_at(AT_FDCWD, path);
    if (status ? status->times.changed <= changed : !local::is_absent(path)) found.push_back(path);
  }
  return found;
}

Result<Findings> look_for_uncopied(const protocol::home::Look& look, const DiskCopy& copy) {
  const auto roots = FERRY_TRY(roots_to_look_at(look));
  Findings findings{.old_files = FERRY_TRY(find_uncopied_files(roots, copy, look.log_directory))};
  std::ranges::move(FERRY_TRY(find_hidden_files(look)), std::back_inserter(findings.old_files));
  return findings;
}

}  // namespace

Result<std::vector<local::WalkRules>> roots_to_look_at(const protocol::home::Look& look) {
  const local::Scope scope{.working_directory = look.working_directory,
                           .temporary_directory = scheduler::variable("TMPDIR"),
                           .home_directory = scheduler::variable("HOME"),
                           .own_paths = {ferry_home()},
                           .declared = look.declared};
  return local::rules_for_all_roots(scope, FERRY_TRY(decode<local::Disks>(look.callers_disks)));
}

local::Scope scope_of_search(std::vector<std::string> directories) {
  return {.own_paths = {ferry_home()}, .declared = {.local = std::move(directories)}};
}

Result<Findings> search_stores(const Search& search) {
  for (const auto& [name, copy] : search.gather.look.copies) {
    if (name == search.self) return look_for_uncopied(search.gather.look, copy);
  }
  StoreTable table = read_table(search);
  Findings findings{.needless = find_needless_stores(search.gather.awaiting_seals, search.self)};
  findings.old_files = search.gather.outdated_root.empty()
                           ? find_old_files(search.gather)
                           : FERRY_TRY(set_outdated_files_aside(search.gather, search.self));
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
    findings.machines = read_machines(search);
    if (search.gather.job) findings.conflicts = read_conflict_note(*search.gather.job, search.self);
    for (const auto& path :
         FERRY_TRY(local::find_stores(scope_of_search(search.gather.directories)))) {
      if (seen.insert(path).second) add_unlisted(path, search, table, findings);
    }
  }
  if (!search.gather.job) add_failed_directories(search, findings);
  for (const StoreEntry& entry : table.all()) {
    if (search.gather.job && is_due(entry) && entry.is_whole_copy() && entry.copy == 0 &&
        entry.stage == StoreStage::live)
      add_rest_of_unlisted_copy(entry, search, table, findings);
  }
  for (const SightedStore& sighted : findings.stores) table.merge({sighted.entry});
  for (const StoreEntry& entry : table.open()) {
    if (is_due(entry) && entry.is_whole_copy()) findings.stores.push_back(sight_absent(entry));
  }
  return findings;
}

}  // namespace ferry::agent::home
