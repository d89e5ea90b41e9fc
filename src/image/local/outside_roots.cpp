#include "image/local/outside_roots.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "image/local/change_records.h"
#include "image/local/events.h"
#include "image/local/paths.h"
#include "image/local/root_links.h"

namespace ferry::image::local {
namespace {

std::vector<std::string> sorted_names_in(const std::string& directory) {
  const WorkingAt working(directory);
  const Fd opened(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  std::vector<std::string> names;
  for (const Name& name : list_names(opened.get()).value_or(std::vector<Name>())) {
    if (!is_own_name(name.text)) names.push_back(name.text);
  }
  std::ranges::sort(names);
  return names;
}

bool has_new_contents(const Status& status, Duration since) {
  return S_ISREG(status.mode) && status.size > 0 && status.times.changed >= since;
}

using Directories = std::map<std::string_view, const Directory*>;  // of a walk, by their paths

// Whether the walk has taken only the user's own entries of that directory, or has left it out.
bool is_shared(std::string directory, const Directories& walked) {
  while (!walked.contains(directory)) directory = directory_of(directory);
  return walked.at(directory)->is_shared;
}

void add_shared(const std::string& directory, const WalkRules& rules, const Directories& walked,
                std::set<std::string>& found) {
  const std::string path = joined(rules.root, directory);
  if (rules.excluded.contains(directory) || !is_shared(directory, walked) ||
      !S_ISDIR(status_at(AT_FDCWD, path).value_or(Status()).mode))
    return;
  found.insert(path);
  for (const std::string& name : sorted_names_in(path))
    add_shared(joined(directory, name), rules, walked, found);
}

// A record of a directory stands for the files in it.
std::vector<std::string> files_of_record(const std::string& path) {
  if (!S_ISDIR(status_at(AT_FDCWD, path).value_or(Status()).mode)) return {path};
  std::vector<std::string> files = sorted_names_in(path);
  for (std::string& file : files) file = joined(path, file);
  return files;
}

}  // namespace

OutsideRoots::OutsideRoots(const Scope& scope, const Disks& here, const Disks& other,
                           std::set<std::string> settled, Duration since)
    : scope_(scope),
      mounts_(here.mounts),
      points_(dividing_points(here, other)),
      unshared_(unshared_points(here, other)),
      settled_(std::move(settled)),
      since_(since) {
  for (const std::string& path : settled_) settled_places_.push_back(place_of(path, mounts_));
}

// A file that the rank has only opened for writing, as Fortran opens its input, has its old time.
// The removal of a name shows in the time of the nearest directory above it.
Result<> OutsideRoots::check() {
  if (!scope_.system_changes || scope_.accepted.has(Loss::local_files)) return {};
  report_ = FERRY_TRY(scope_.system_changes->collect());
  for (const std::string& path : report_.changed) {
    if (!is_left_behind(path)) continue;
    const WorkingAt working(path);
    std::string nearest = path;
    while (nearest != "/" && !status_at(AT_FDCWD, nearest)) nearest = directory_of(nearest);
    FERRY_TRY(nearest == path ? scan(path)
                              : check_time(path, status_at(AT_FDCWD, nearest).value_or(Status())));
  }
  FERRY_TRY(scan_again());
  for (const std::string& point : system_mount_points(mounts_)) {
    if (report_.watched.contains(point)) continue;
    if (is_left_behind(point) && scanned_.insert(point).second) FERRY_TRY(scan(point));
  }
  return {};
}

bool OutsideRoots::is_watched(const std::string& path) const {
  const Mount* const mount = mount_at(path, mounts_);
  return mount != nullptr && report_.watched.contains(mount->point);
}

Result<> OutsideRoots::check_foreign(const WalkRules& rules, const Tree& tree) const {
  if (is_watched(rules.root) && report_.foreign.empty()) return {};
  Directories walked;
  for (const Directory& directory : tree) walked[directory.path] = &directory;
  const WorkingAt working(rules.root);
  std::set<std::string> records = report_.foreign;
  if (!is_watched(rules.root)) add_shared(".", rules, walked, records);
  for (const std::string& record : records) {
    if (!is_within(record, rules.root)) continue;
    for (const std::string& path : files_of_record(record)) {
      const std::string below = relative_to(path, rules.root);
      if (is_shared(directory_of(below), walked) && !is_within_any(below, rules.excluded))
        FERRY_TRY(check_foreign_file(path));
    }
  }
  return {};
}

Result<> OutsideRoots::check_foreign_file(const std::string& path) const {
  const Status status = status_at(AT_FDCWD, path).value_or(Status());
  if (!S_ISREG(status.mode) || status.owner == 0 || status.times.changed < since_ ||
      (report_.was_absent_at(status.times.changed) && !report_.foreign.contains(path)))
    return {};
  return refuse_changed_outside(path, scope_.accepted);
}

Result<std::set<std::string>> OutsideRoots::written_files(Unwatched unwatched, const Store* store) {
  report_ = FERRY_TRY(scope_.system_changes->collect());
  std::set<std::string> files;
  for (const std::string& path : report_.changed) FERRY_TRY(add_written(path, files));
  if (unwatched == Unwatched::skipped) return files;
  std::vector<Place> covered;
  for (const StoredRoot& root :
       store != nullptr ? std::span(store->roots()) : std::span<const StoredRoot>()) {
    covered.push_back(place_of(real_path_of(root.record.root), mounts_));
    for (const std::string& path : root.record.bound_directories) {
      if (!is_watched(path)) FERRY_TRY(add_written(path, files));
    }
  }
  std::ranges::move(covered, std::back_inserter(settled_places_));
  for (const std::string& point : writable_local_points(mounts_)) {
    if (!report_.watched.contains(point)) FERRY_TRY(add_written(point, files));
  }
  return files;
}

// What is in /run and /dev is the node's state, and no result.
Result<> OutsideRoots::add_written(const std::string& path, std::set<std::string>& files) const {
  if (is_within_any(path, std::array{"/run", "/dev"}) || is_in_cache(path) || !is_left_behind(path))
    return {};
  const WorkingAt working(path);
  const Status status = status_at(AT_FDCWD, path).value_or(Status());
  if (has_new_contents(status, since_)) files.insert(path);
  if (!S_ISDIR(status.mode)) return {};
  FERRY_TRY(check_not_abandoned());
  for (const std::string& name : sorted_names_in(path)) {
    if (!points_.contains(joined(path, name))) FERRY_TRY(add_written(joined(path, name), files));
  }
  return {};
}

Result<std::set<std::string>> written_outside(const LeftHost& left, const Store* store,
                                              const Scope& scope, Unwatched unwatched) {
  const Duration since = left.arrived;
  const Disks here = FERRY_TRY(describe_disks());
  if (!scope.system_changes) {
    // Nothing tells who has written a file, so only the user's own count.
    std::set<std::string> files(left.writable_outside.begin(), left.writable_outside.end());
    std::erase_if(files, [&](const std::string& path) {
      if (!is_on_local_disk(path, here.mounts)) return true;
      const Status status = status_at(AT_FDCWD, path).value_or(Status());
      return status.owner != geteuid() || !has_new_contents(status, since);
    });
    return files;
  }
  std::set<std::string> staying = staying_paths(scope, here.mounts);
  staying.insert(left.staying.begin(), left.staying.end());
  return OutsideRoots(scope, here, left.disks, std::move(staying), since)
      .written_files(unwatched, store);
}

// A bind mount may show a root at a second path.
bool OutsideRoots::is_left_behind(const std::string& path) const {
  std::string point = path;
  for (; point != "/" && !points_.contains(point); point = directory_of(point)) {
    if (is_own_name(last_name_of(point))) return false;
  }
  const Place place = place_of(path, mounts_);
  const auto holds_it = [&](const Place& each) {
    return each.device == place.device && is_within(place.path, each.path);
  };
  return std::ranges::binary_search(unshared_, point) &&
         !is_within_any(path, scope_.declared.same_everywhere) &&
         std::ranges::none_of(settled_places_, holds_it);
}

Result<> OutsideRoots::scan(const std::string& path) {
  FERRY_TRY(check_not_abandoned());
  if (!events_) events_.reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  constexpr std::uint32_t changes =
      IN_MODIFY | IN_CLOSE_WRITE | IN_ATTRIB | IN_CREATE | IN_DELETE | IN_MOVE | IN_DONT_FOLLOW;
  watches_.emplace(inotify_add_watch(events_.get(), path.c_str(), changes), path);
  return scan_entries(path, true);
}

// The entries come first, so that a refusal names the file and not its directory.
Result<> OutsideRoots::scan_entries(const std::string& directory, bool descends) {
  const WorkingAt working(directory);
  const Fd opened(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  const auto names = opened ? list_names(opened.get()) : std::nullopt;
  if (!names && !has_vanished(errno) && errno != EACCES)
    return refuse_unreadable(directory, scope_.accepted);
  for (const Name& name : names.value_or(std::vector<Name>())) {
    const std::string path = joined(directory, name.text);
    if (points_.contains(path) || settled_.contains(path) || is_own_name(name.text) ||
        is_in_cache(path))
      continue;
    const Status status = status_at(opened.get(), name.text).value_or(Status());
    if (S_ISREG(status.mode) || S_ISLNK(status.mode)) FERRY_TRY(check_time(path, status));
    if (S_ISDIR(status.mode) && descends && is_left_behind(path)) FERRY_TRY(scan(path));
  }
  return check_time(directory, status_at(AT_FDCWD, directory).value_or(Status()));
}

Result<> OutsideRoots::scan_again() {
  std::set<int> changed{-1};
  bool has_lost_events = false;
  for_each_event(events_.get(), [&](const Event& event) {
    changed.insert(event.watch);
    has_lost_events |= (event.mask & IN_Q_OVERFLOW) != 0;
  });
  for (const auto& [watch, path] : watches_) {
    if (has_lost_events || changed.contains(watch)) FERRY_TRY(scan_entries(path, false));
  }
  return {};
}

// Python's making of a cache sets the time of its directory, within a tick of the cache's birth.
Result<> OutsideRoots::check_time(const std::string& path, const Status& status) {
  const bool is_anothers =
      report_.was_absent_at(status.times.changed) && !is_within_any(path, report_.changed);
  if ((status.times.changed < since_ || is_anothers) && !may_hide_a_store(path, status)) return {};
  const std::optional<Status> cache = status_at(AT_FDCWD, joined(path, python_cache));
  if (!cache || cache->times.born < since_ || cache->times.changed < status.times.changed)
    return refuse_changed_outside(path, scope_.accepted);
  with_new_cache_.insert(path);
  return {};
}

std::vector<KnownNames> OutsideRoots::beside_new_caches() const {
  std::vector<KnownNames> all;
  all.reserve(with_new_cache_.size());
  for (const std::string& path : with_new_cache_) all.push_back({path, sorted_names_in(path)});
  return all;
}

Result<> check_no_name_returns(const Plan& plan) {
  for (const auto& [directory, names] : plan.beside_new_caches) {
    if (!std::ranges::includes(names, sorted_names_in(directory)))
      return refuse_changed_outside(directory, plan.accepted);
  }
  return {};
}

// The watch reports that the job has had a file open for writing, and not whether it was mapped.
bool OutsideRoots::may_hide_a_store(const std::string& path, const Status& status) const {
  if (!S_ISREG(status.mode) || status.size == 0 || !hides_stores(path, mounts_)) return false;
  return is_watched(path) ? is_within_any(path, report_.changed)
                          : !scope_.system_changes->has_first_contents(path);
}

}  // namespace ferry::image::local
