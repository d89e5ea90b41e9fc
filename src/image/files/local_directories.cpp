#include "image/files/local_directories.h"

#include <fcntl.h>

#include <filesystem>
#include <map>

#include "base/random.h"
#include "base/timeouts/image.h"
#include "image/files/closed.h"
#include "image/files/leftover_keys.h"
#include "image/files/local_listing.h"
#include "image/files/originals.h"
#include "image/files/own_directories.h"
#include "image/files/sharers.h"
#include "image/files/stale_copy.h"
#include "image/proc.h"
#include "image/threads/clocks.h"

namespace ferry::image {
namespace {

// It goes into the manifest, and is wasted where the destination sees the same directories. The
// freeze compares the rest.
constexpr std::size_t forecast_entries_max = 10'000;

LocalUse read_lookups(int pid) {
  LocalUse use;
  const std::map<std::string_view, std::set<std::string>*> kinds{
      {tree_note_suffix, &use.trees},      {name_note_suffix, &use.names},
      {absent_note_suffix, &use.absent},   {served_note_suffix, &use.served},
      {changed_note_suffix, &use.changed}, {rights_note_suffix, &use.changed_rights},
      {tidied_note_suffix, &use.tidied},   {borrowed_note_suffix, &use.borrowed}};
  for (const auto& note : list_notes(pid).value_or(std::vector<std::filesystem::path>())) {
    const auto kind = kinds.find(note.extension().native());
    const std::string path = kind != kinds.end() ? read_link(note).value_or("") : "";
    if (path.starts_with('/') && !is_bytecode_cache(path)) kind->second->insert(path);
  }
  return use;
}

// The paths in one kind of note of a rank that has exited.
std::set<std::string> read_notes_of_exited(const LocalNeighbour& exited, std::string_view suffix) {
  std::set<std::string> paths;
  std::error_code error;
  std::filesystem::directory_iterator note(path_to(exited.held_notes->get()), error);
  for (; !error && note != decltype(note)(); note.increment(error)) {
    if (note->path().extension() != suffix) continue;
    const std::string target = read_link(note->path()).value_or("");
    if (const std::size_t at = target.find('/'); at != target.npos) paths.insert(target.substr(at));
  }
  return paths;
}

// The directory at `path`, or else the nearest above it.
File nearest_directory(int pid, std::string path) {
  struct stat status{};
  while ((lstat(seen_by(pid, path).c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) &&
         path.size() > 1)
    path = parent_of(path);
  return {.path = path, .stamp = stamp_of(status), .device = status.st_dev};
}

// A link in a shared directory may lead to this host's own disk. What has come to be there since
// counts only by its real path, under which it may travel.
std::set<std::string> with_links_resolved(const std::set<std::string>& absent) {
  std::set<std::string> paths;
  for (const std::string& path : absent) {
    std::error_code error;
    const std::string real = std::filesystem::weakly_canonical(path, error);
    if (!error) paths.insert(real);
    if (error || !std::filesystem::exists(path, error)) paths.insert(path);
  }
  return paths;
}

// What is gone counts by the first name on its path that is free.
std::vector<LocalArea> areas_of(int pid, const LocalUse& use) {
  std::vector<LocalArea> areas;
  std::set<std::string> names = use.names;
  for (const std::string& path : use.trees) {
    File directory = nearest_directory(pid, path);
    if (directory.path == path) areas.push_back({std::move(directory)});
    names.insert(path);
  }
  std::map<std::string, LocalArea> by_directory;
  for (const std::string& path : names) {
    File directory = nearest_directory(pid, parent_of(path));
    const std::size_t begin = directory.path == "/" ? 1 : directory.path.size() + 1;
    LocalArea& area = by_directory[path.size() == begin ? path : directory.path];
    area.names.push_back(path.substr(begin, path.find('/', begin) - begin));
    area.directory = std::move(directory);
  }
  for (const std::string& path : with_links_resolved(use.absent)) {
    File directory = nearest_directory(pid, parent_of(path));
    LocalArea& area = by_directory[directory.path];
    area.names.push_back(path.substr(directory.path == "/" ? 1 : directory.path.size() + 1));
    area.directory = std::move(directory);
  }
  for (auto& [path, area] : by_directory) {
    if (!is_networked(seen_by(pid, path))) areas.push_back(std::move(area));
  }
  return areas;
}

// In and above the directory. What is older than the boot may come from a disk image, and so be
// equal on two disks.
std::vector<ChangeTime> quietest_near(int pid, const File& directory, Duration oldest) {
  constexpr std::size_t candidates_max = 32;
  constexpr std::size_t chosen_max = 4;
  std::vector<std::string> paths;
  for (std::string above = directory.path; (above = parent_of(above)).size() > 1;)
    paths.push_back(above);
  std::error_code error;
  std::filesystem::directory_iterator entry(seen_by(pid, directory.path), error);
  for (; !error && entry != decltype(entry)() && paths.size() < candidates_max;
       entry.increment(error))
    paths.push_back(directory.path / entry->path().filename());
  const Duration boot = unix_time() - read_clock(CLOCK_BOOTTIME);
  std::vector<ChangeTime> found;
  for (struct stat status{}; const std::string& path : paths) {
    const std::string source = seen_by(pid, path);
    if (look_at(source.c_str(), &status) != 0 || status.st_dev != directory.device ||
        S_ISLNK(status.st_mode))
      continue;
    if (const Duration time = time_of_change(source); time > std::max(boot, oldest))
      found.push_back({time, path});
  }
  std::ranges::sort(found, {}, &ChangeTime::time);
  found.resize(std::min(found.size(), chosen_max));
  return found;
}

// One for each file system. Of the paths in one directory, the first stands for all.
void add_sharing(int pid, const NeighbourRank& neighbour, const std::set<std::string>& paths,
                 std::map<std::uint64_t, LocalSharing>& by_device) {
  std::set<std::string> parents;
  for (const std::string& path : paths) {
    if (!parents.insert(parent_of(path)).second) continue;
    const File directory = nearest_directory(pid, path);
    by_device.try_emplace(directory.device, neighbour, path, directory);
  }
}

// Where one has removed temporary files or directories that the other seems to have read.
std::set<std::string> find_handovers(int pid, const LocalUse& writer, const LocalUse& reader) {
  std::set<std::string> directories;
  if (writer.tidied.empty()) return directories;
  for (const std::string& path : reader.borrowed) {
    std::string left = nearest_directory(pid, path).path;
    if (writer.tidied.contains(left)) directories.insert(std::move(left));
  }
  return directories;
}

// `mkdir -p` tries to make every directory on its way, and each gets a note.
bool is_made_by(int pid, const std::string& path) {
  struct stat status{};
  return !is_common_directory(path) && !is_system_path(path, true) &&
         lstat(seen_by(pid, path).c_str(), &status) == 0 &&
         describe_directory(pid, path, status).made;
}

// A process notes a file only once it has created it. Until then the file is open, and empty.
std::set<std::string> new_files_of(int pid) {
  std::set<std::string> paths;
  for (const int each : with_descendants(pid)) {
    for (const auto& [path, link] : open_for_writing(each)) {
      struct statx status{};
      if (path.starts_with('/') &&
          statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE, &status) ==
              0 &&
          S_ISREG(status.stx_mode) && status.stx_size == 0)
        paths.insert(path);
    }
  }
  return paths;
}

// The outermost of the view's trees that has the file, or nothing. They are sorted by their paths.
std::string tree_around(const File& file, const LocalView& view) {
  for (const auto& [directory, names] : view.areas) {
    if (names.empty() && directory.device == file.device &&
        is_at_or_below(file.path, directory.path))
      return directory.path;
  }
  return "";
}

// A directory that is younger than the process may be a tree of the neighbour that has made it.
std::string with_new_parents(int pid, std::string tree) {
  while (!tree.empty() && is_made_by(pid, parent_of(tree))) tree = parent_of(tree);
  return tree;
}

}  // namespace

void LocalUse::add_working_directory(int pid, const std::string& path) {
  if (!path.starts_with('/') || is_common_directory(path) || is_system_path(path, true)) return;
  if (is_networked(seen_by(pid, path))) {
    served.insert(path);
  } else {
    trees.insert(path);
    changed.insert(path);
  }
}

LocalUse read_local_use(int pid, const std::set<std::string>& near) {
  LocalUse use = read_lookups(pid);
  NotedPaths noted = read_notes_of(pid, near);
  use.written = std::move(noted.written);
  use.directories = std::move(noted.directories);
  for (const std::string& path : use.directories) {
    if (!is_made_by(pid, path)) use.written.erase(path);
  }
  return use;
}

ServedFile describe_served(int pid, const std::string& path, Duration oldest) {
  ServedFile served{path, nearest_directory(pid, path)};
  served.directory.networked = is_networked(seen_by(pid, served.directory.path));
  served.directory_changed = time_of_change(seen_by(pid, served.directory.path));
  if (served.directory_changed + timeouts::busy_directory_age_max > unix_time() &&
      is_on_fuse(seen_by(pid, served.directory.path)))
    served.others = quietest_near(pid, served.directory, oldest);
  if (const Duration time = time_of_change(seen_by(pid, path)); time != Duration())
    served.others.push_back({time, path});
  return served;
}

std::vector<std::string> list_left_paths(const std::vector<LeftCopy>& copies,
                                         const std::vector<LeftDirectory>& directories) {
  std::vector<std::string> paths;
  paths.reserve(directories.size() + 2 * copies.size());
  for (const LeftDirectory& directory : directories)
    paths.push_back(key_of_directory(directory.path, directory.birth));
  for (const LeftCopy& copy : copies) {
    paths.push_back(key_of_copy(copy.path, copy.written ? copy.stamp : Stamp()));
    if (copy.written) paths.push_back(stale_path(copy));
  }
  return paths;
}

Checkpointer::LeftBehind list_left_behind(int pid, const FileList& list,
                                          const std::vector<FileIndex>& travelled,
                                          const std::vector<std::uint32_t>& unshared_areas) {
  Checkpointer::LeftBehind left;
  std::map<std::string, std::string> tops;
  for (const FileIndex index : travelled) {
    const File& file = list.files[index];
    if (file.kind != FileKind::named || !file.written) continue;
    const auto [top, is_new] = tops.try_emplace(tree_around(file, list.local));
    if (is_new) top->second = with_new_parents(pid, top->first);
    (file.open_write_only ? left.being_written : left.others)
        .push_back({file.path, file.stamp, true, top->second});
  }
  std::set<std::string_view> unshared;
  for (const std::uint32_t index : unshared_areas) {
    const auto& [directory, names] = list.local.areas[index];
    if (names.empty()) unshared.insert(directory.path);
  }
  for (const auto& [directory, birth, made] : list.own_directories) {
    if (made && unshared.contains(directory.path))
      left.others.push_back({directory.path, directory.stamp});
  }
  return left;
}

LocalSurvey::LocalSurvey(const Process::State& process, const std::vector<HeldDirectory>& held)
    : process_(process), pid_(process.kept->pid()), use_(read_lookups(pid_)) {
  for (const HeldDirectory& each : held) {
    if (each.working) use_.add_working_directory(pid_, each.file.path);
  }
  if (process.accepted.has(Loss::exited_files)) return;
  for (const LocalNeighbour& neighbour : process.exited_neighbours) {
    neighbours_rights_.merge(read_notes_of_exited(neighbour, rights_note_suffix));
    // The process may yet look for those, so the destination must lack them too.
    for (struct stat status{};
         const std::string& path : read_notes_of_exited(neighbour, removed_note_suffix)) {
      if (!is_cache(path) && lstat(path.c_str(), &status) != 0) use_.names.insert(path);
    }
  }
}

Result<> LocalSurvey::walk() {
  if (process_.accepted.has(Loss::local_files)) return {};
  walked_ = FERRY_TRY(walk_areas(pid_, areas_of(pid_, use_), forecast_entries_max));
  return {};
}

void LocalSurvey::leave_out(const std::set<std::string>& written) {
  for (const std::string& path : written) add_exempt(path);
}

// The move makes the directories above it too.
void LocalSurvey::add_exempt(std::string path) {
  while (path.size() > 1 && exempt_.insert(note_hash(path)).second) path = parent_of(path);
}

// What the neighbour has written or removed is for its own move to check.
void LocalSurvey::add_neighbour(const LocalNeighbour& neighbour, LocalView& view) {
  const std::set<std::string> unnoted = new_files_of(neighbour.pid);  // before its notes
  LocalUse theirs = read_local_use(neighbour.pid, {"/"});
  theirs.add_working_directory(pid_, read_link(proc_path(neighbour.pid, "cwd")).value_or(""));
  std::map<std::uint64_t, LocalSharing> by_device;
  add_sharing(pid_, neighbour, use_.written, by_device);
  add_sharing(pid_, neighbour, theirs.written, by_device);
  for (const auto& changed : {use_.changed, theirs.changed, find_handovers(pid_, use_, theirs),
                              find_handovers(pid_, theirs, use_)}) {
    for (const std::string& path : changed) add_sharing(pid_, neighbour, {path}, by_device);
  }
  if (neighbour.began_together) {
  }
  neighbours_rights_.merge(theirs.changed_rights);
  if (by_device.empty()) return;
  for (auto& [device, sharing] : by_device) view.sharing.push_back(std::move(sharing));
  for (const std::string& path : theirs.written) add_exempt(path);
  for (const std::string& path : unnoted) add_exempt(path);
  for (const std::string& path : theirs.directories) add_exempt(path);
  for (struct stat status{}; const std::string& key : neighbour.left_paths) {
    const std::string path = path_of_key(key);
    const bool travels = look_at(seen_by(pid_, path).c_str(), &status) == 0;
    exempt_.insert(note_hash(travels ? path : key));
  }
  const auto removed = list_originals(neighbour.pid, {}, NotesExtent::all);
  for (const Original& original : removed.value_or(std::vector<Original>())) {
    exempt_.insert(note_hash(key_of_original(original.path, original.size)));
    exempt_.insert(note_hash(key_of_original(original.path, original.size, original.digest)));
  }
}

// No move takes its files along, but for those that a running rank has too.
void LocalSurvey::add_exited(const LocalNeighbour& neighbour, LocalView& view) const {
  const std::string notes = path_to(neighbour.held_notes->get());
  const NotedPaths noted = read_held_notes(notes).value_or(NotedPaths());
  // `mkdir -p` leaves notes of directories that were there before the rank came.
  const Duration came = birth_of(notes + "/.").time;
  const auto has_made = [&](const std::string& directory, const struct stat& status) {
    const Duration changed = to_duration(status.st_ctim);
    const bool is_renamed =
        changed >= came && !is_common_directory(directory) &&
        (changed > to_duration(status.st_mtim) || time_of_change(parent_of(directory)) >= came);
    return came != Duration() && (is_renamed || birth_of(directory).time >= came) &&
           !is_cache(directory + "/");
  };
  std::set<std::string> files;
  for (struct stat status{}; const std::string& path : noted.written) {
    if (!exempt_.contains(note_hash(path)) && lstat(path.c_str(), &status) == 0 &&
        (!S_ISDIR(status.st_mode) || has_made(path, status)))
      files.insert(path);
  }
  std::map<std::uint64_t, LocalSharing> by_device;
  add_sharing(pid_, neighbour, files, by_device);
  for (auto& [device, sharing] : by_device) view.left_by_exited.push_back(std::move(sharing));
}

Result<LocalView> LocalSurvey::finish(const FileList& list) && {
  static const std::uint64_t this_host = random_number();
  LocalView view{.origin = this_host};
  use_.written = written_paths_in(list);
  for (const std::string& path : use_.written) add_exempt(path);
  for (const auto& [file, birth, made] : list.own_directories) {
    if (made && !is_common_directory(file.path) && !is_system_path(file.path, true)) {
      use_.trees.insert(file.path);
    } else {
      use_.written.erase(file.path);
    }
  }
  for (const File& directory : list.crowded_directories) use_.changed.insert(directory.path);
  view.areas = areas_of(pid_, use_);
  view.changed.assign(use_.changed.begin(), use_.changed.end());
  for (const std::string& path : use_.served) view.served.push_back(describe_served(pid_, path));
  for (const File& file : list.files) {
    if (file.kind == FileKind::named) add_exempt(file.path);
  }
  for (const HeldDirectory& held : list.held_directories) add_exempt(held.file.path);
  for (const LocalNeighbour& neighbour : process_.neighbours) add_neighbour(neighbour, view);
  if (!process_.accepted.has(Loss::exited_files)) {
    for (const LocalNeighbour& neighbour : process_.exited_neighbours) add_exited(neighbour, view);
  }
  for (const std::string& path : neighbours_rights_) {
    const std::uint64_t device = nearest_directory(pid_, path).device;
    if (std::ranges::any_of(view.areas,
                            [&](const LocalArea& area) { return area.directory.device == device; }))
      use_.changed_rights.insert(path);
  }
  for (struct stat status{}; const std::string& path : use_.changed_rights) {
    if (!use_.written.contains(path) && lstat(seen_by(pid_, path).c_str(), &status) == 0 &&
        S_ISDIR(status.st_mode))
      view.changed_rights.push_back(file_from(path, status));
  }
  for (const LeftCopy& copy : list.left_copies) {
    if (copy.written) exempt_.insert(note_hash(stale_path(copy)));
  }
  for (const LeftDirectory& left : list.left_directories) {
    if (left.removed) exempt_.insert(note_hash(key_of_directory(left.path, left.birth)));
  }
  view.listing = std::move(walked_);
  view.listing.exempt.assign(exempt_.begin(), exempt_.end());
  FERRY_TRY(settle_listing(pid_, view.listing, false));
  return view;
}

}  // namespace ferry::image
