#include "image/files/local_sharing.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <mutex>
#include <numeric>

#include "base/hang_watch.h"
#include "base/kernel_time.h"
#include "base/timeouts/image.h"
#include "image/files/local_listing.h"
#include "image/files/notes.h"
#include "image/files/tree_claims.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

struct Arriving {
  std::uint64_t origin = 0;
  LocalUse use;
  std::vector<Fd> claims;
};

// By their directories of notes. The mutex is never held during a call to a file system.
std::map<Inode, Arriving> arriving;
std::mutex arriving_mutex;

// Zero if nothing is there.
Inode inode_at(const std::string& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? inode_of(status) : Inode();
}

bool has_any_below(const std::set<std::string>& paths, const std::string& directory) {
  const auto next = paths.lower_bound(directory + "/");
  return next != paths.end() && is_at_or_below(*next, directory);
}

// Or in a directory of which all names count.
bool is_in_tree(const LocalUse& use, std::string path) {
  if (use.names.contains(parent_of(path) + '/')) return true;
  while (path.size() > 1 && !use.trees.contains(path)) path = parent_of(path);
  return path.size() > 1;
}

// What `writer` has changed that `user` may notice. Two that make one directory, and work apart
// below it, do not meet.
std::optional<std::string> find_meeting(const LocalUse& writer, const LocalUse& user) {
  for (const std::string& path : writer.written) {
    if (is_in_tree(user, path) || (user.names.contains(path) && !writer.directories.contains(path)))
      return path;
  }
  for (const std::string& path : writer.changed) {
    if (is_in_tree(user, path) || user.names.contains(path) || has_any_below(user.names, path) ||
        has_any_below(user.trees, path))
      return path;
  }
  return std::nullopt;
}

Result<> refuse_meeting(const std::optional<std::string>& path, const AcceptedLosses& accepted) {
  if (!path) return {};
  return accepted.check(Loss::local_sharing,
                        "it would share {} with a rank of the destination, and each has had its "
                        "own; choose a node without ranks, or use a shared file system",
                        *path);
}

Result<> check_apart(const LocalUse& one, const LocalUse& other, const AcceptedLosses& accepted) {
  std::optional<std::string> path = find_meeting(one, other);
  if (!path) path = find_meeting(other, one);
  return refuse_meeting(path, accepted);
}

std::set<std::string> written_trees(const LocalUse& use) {
  std::set<std::string> trees = use.trees;
  std::erase_if(trees, [&](const std::string& tree) { return !has_any_below(use.written, tree); });
  return trees;
}

LocalUse use_of(const FileList& list, const std::vector<std::uint32_t>& areas) {
  LocalUse use;
  for (const std::uint32_t index : areas) {
    const auto& [directory, names] = list.local.areas[index];
    if (names.empty()) use.trees.insert(directory.path);
    for (const std::string& name : names)
      use.names.insert(std::filesystem::path(directory.path) / name);
  }
  const auto is_in_areas = [&](const std::string& path) {
    return is_in_tree(use, path) || use.names.contains(path);
  };
  std::ranges::copy_if(written_paths_in(list), std::inserter(use.written, use.written.end()),
                       is_in_areas);
  std::ranges::copy_if(list.local.changed, std::inserter(use.changed, use.changed.end()),
                       is_in_areas);
  for (const OwnDirectory& directory : list.own_directories)
    use.directories.insert(directory.file.path);
  return use;
}

constexpr std::array planned_parts = {&LocalUse::trees, &LocalUse::names, &LocalUse::written,
                                      &LocalUse::directories, &LocalUse::changed};
using PlannedUse = std::array<std::vector<std::string>, planned_parts.size()>;

Bytes encode_use(const LocalUse& use) {
  PlannedUse parts;
  for (std::size_t index = 0; index < parts.size(); ++index)
    std::ranges::copy(use.*planned_parts[index], std::back_inserter(parts[index]));
  return encode(parts);
}

Result<LocalUse> decode_local_use(ByteView bytes) {
  const auto parts = FERRY_TRY(decode<PlannedUse>(bytes));
  LocalUse use;
  for (std::size_t index = 0; index < parts.size(); ++index)
    (use.*planned_parts[index]).insert(parts[index].begin(), parts[index].end());
  return use;
}

// A process with other mounts may have other directories under these paths.
bool sees_any(int pid, const FileList& list, const std::vector<std::uint32_t>& areas) {
  return std::ranges::any_of(areas, [&](std::uint32_t index) {
    std::string path = list.local.areas[index].directory.path;
    while (inode_at(path) == Inode() && path.size() > 1) path = parent_of(path);
    return inode_at(seen_by(pid, path)) == inode_at(path);
  });
}

bool is_arriving(Inode notes) {
  const std::lock_guard lock(arriving_mutex);
  return arriving.contains(notes);
}

// Those of all jobs, and the arrivals of other jobs, by their directories of notes. A keeper has
// the notes of its rank, but works elsewhere. A notice goes only once those notes are there.
std::map<Inode, LocalUse> list_residents(const FileList& list,
                                         const std::vector<std::uint32_t>& areas) {
  LocalUse own = use_of(list, areas);
  for (const std::string& name : own.names)
    own.trees.insert(name.ends_with('/') ? parent_of(name) : name);
  std::map<Inode, LocalUse> residents;
  for (const int pid : list_proc(getpid(), "..").value_or(std::vector<int>())) {
    const Inode notes = inode_at(seen_by(pid, notes_directory));
    if (notes == Inode() || is_arriving(notes)) continue;
    const bool is_keeper = read_proc(pid, "comm") == "ferry-keeper\n";
    if (!residents.contains(notes)) {
      const std::optional<std::string> notice = read_arrival_notice(pid);
      if ((is_keeper && !notice) || !sees_any(pid, list, areas)) continue;
      residents[notes] = notice ? decode_local_use(as_bytes(*notice)).value_or(LocalUse())
                                : read_local_use(pid, own.trees);
    }
    if (is_keeper) continue;
    residents[notes].add_working_directory(pid, read_link(proc_path(pid, "cwd")).value_or(""));
  }
  return residents;
}

// Nobody can set a time of change. FUSE may give one file different inode numbers on two hosts, and
// two files the same.
bool is_served_here(const ServedFile& served, const FileList& list) {
  const std::string& directory = served.directory.path;
  if (!served.directory.networked) return true;  // it has been unmounted
  if (!is_on_fuse(directory) && is_seen_here(served.directory, list)) return true;
  return time_of_change(directory) == served.directory_changed ||
         std::ranges::any_of(served.others, [](const ChangeTime& other) {
           return time_of_change(other.path) == other.time;
         });
}

// The running process may itself keep everything there changing. The freeze decides then.
bool is_busy(const ServedFile& served) {
  return served.directory_changed + timeouts::busy_directory_age_max > unix_time() &&
         time_of_change(served.directory.path) > served.directory_changed;
}

// The directory may have changed between the two looks, so the error is transient.
Result<> check_served(const FileList& list, const AcceptedLosses& accepted,
                      LocalArrival::Look look) {
  for (const ServedFile& served : list.local.served) {
    if (accepted.has(Loss::mounts) || accepted.has(Loss::local_files)) break;
    if (is_served_here(served, list) || (look == LocalArrival::Look::forecast && is_busy(served)))
      continue;
    Result<> refusal = accepted.check(
        Loss::local_files,
        "it uses {}, which is another directory at the destination, on a kind of file system whose "
        "files ferry neither compares nor takes along; mount the same one there",
        served.directory.path);
    refusal.error().transient = time_of_change(served.directory.path) > served.directory_changed;
    return refusal;
  }
  return {};
}

// A move leaves the rights of this host's own directories alone, since others may rely on them.
Result<> check_changed_rights(const FileList& list, const AcceptedLosses& accepted) {
  for (struct stat here{}; const File& directory : list.local.changed_rights) {
    const Metadata& wanted = directory.metadata;
    if (lstat(directory.path.c_str(), &here) != 0 || is_seen_here(directory, list) ||
        is_made_by_arrival(directory.path) ||
        ((here.st_mode & ALLPERMS) == wanted.mode && here.st_uid == wanted.owner &&
         here.st_gid == wanted.group))
      continue;
    FERRY_TRY(accepted.check(
        Loss::attributes,
        "it or a neighbour has given {} another mode, owner or group than the destination's "
        "own directory has; change that one too",
        directory.path));
  }
  return {};
}

}  // namespace

Result<bool> check_local_sharing(const FileList& list, const AcceptedLosses& accepted) {
  for (const auto& [neighbour, path, directory] : list.local.left_by_exited) {
    if (is_seen_here(directory, list)) continue;
    FERRY_TRY(
        accepted.check(Loss::exited_files,
                       "its node has the only copy of {}, from rank {}, which has exited, and "
                       "it may yet read that; move that rank's files to another machine",
                       path, neighbour.rank));
  }
  bool needs_neighbours = false;
  for (const auto& [neighbour, path, directory] : list.local.sharing) {
    if (accepted.has(Loss::local_sharing) || is_seen_here(directory, list)) continue;
    needs_neighbours = true;
    if (neighbour.plan == NeighbourRank::Plan::accompanies) continue;
    const std::string text = fmt::format(
        "it and rank {} share {}, on their node's own disk; move all of the "
        "node's ranks to one node with one command, or use a shared file "
        "system",
        neighbour.rank, path);
    Error refusal = accepted.check(Loss::local_sharing, "{}", text).error();
    refusal.transient = neighbour.plan == NeighbourRank::Plan::leaves_separately;
    return tl::unexpected(std::move(refusal));
  }
  return needs_neighbours;
}

Bytes encode_local_use(const FileList& list) {
  std::vector<std::uint32_t> areas(list.local.areas.size());
  std::iota(areas.begin(), areas.end(), 0);
  return encode_use(use_of(list, areas));
}

std::set<Inode> arrivals_from(std::uint64_t origin) {
  const std::lock_guard lock(arriving_mutex);
  std::set<Inode> found;
  for (const auto& [notes, arrival] : arriving) {
    if (arrival.origin == origin) found.insert(notes);
  }
  return found;
}

LocalArrival::LocalArrival(int restore_target)
    : notes_(inode_at(seen_by(restore_target, notes_directory))), notice_(restore_target) {
  const std::lock_guard lock(arriving_mutex);
  arriving[notes_] = {};
}

LocalArrival::~LocalArrival() {
  const std::lock_guard lock(arriving_mutex);
  arriving.erase(notes_);
}

// The other arrivals come first, since one of them may become a resident meanwhile.
Result<std::vector<std::uint32_t>> LocalArrival::join(const FileList& list,
                                                      const AcceptedLosses& accepted, Look look) {
  FERRY_TRY(check_served(list, accepted, look));
  FERRY_TRY(check_changed_rights(list, accepted));
  std::vector<std::uint32_t> areas;
  for (std::uint32_t index = 0; index < list.local.areas.size(); ++index) {
    if (!is_seen_here(list.local.areas[index].directory, list)) areas.push_back(index);
  }
  unshared_areas_ = areas;
  if (areas.empty()) return areas;
  const LocalUse use = use_of(list, areas);
  const auto meet = [&](const LocalUse& other) {
    if (accepted.has(Loss::local_sharing))
      written_by_others_.insert(other.written.begin(), other.written.end());
    return check_apart(use, other, accepted);
  };
  std::vector<Fd> claims = claim_trees(written_trees(use));
  {
    const std::lock_guard lock(arriving_mutex);
    for (const auto& [notes, other] : arriving) {
      if (other.origin != list.local.origin) FERRY_TRY(meet(other.use));
    }
    arriving[notes_] = {list.local.origin, use, std::move(claims)};
  }
  FERRY_TRY(notice_.post(encode_use(use)));  // first, so that one of two jobs sees the other
  std::vector<LocalUse> others;
  for (auto& [notes, other] : list_residents(list, areas)) others.push_back(std::move(other));
  for (const Bytes& planned : list.local.planned_arrivals)
    others.push_back(FERRY_TRY(decode_local_use(planned)));
  for (LocalUse& other : others) {
    // A directory that both hosts see may have a host's own disk mounted below it.
    for (const auto& [directory, names] : list.local.areas) {
      if (!use.trees.contains(directory.path) && names.empty()) other.changed.erase(directory.path);
    }
    FERRY_TRY(meet(other));
  }
  FERRY_TRY(refuse_meeting(find_claimed_tree(use.trees), accepted));
  return areas;
}

Result<> LocalArrival::check_forecast(const FileList& list) const {
  FERRY_TRY(compare_listing(list.local.listing, list, written_by_others_));
  return {};
}

Result<> LocalArrival::check_listing(Stream& stream, const FileList& list) const {
  for (LocalListing part{.is_complete = false}; !part.is_complete;) {
    part = FERRY_TRY(receive_message<LocalListing>(stream));
    std::vector<UncomparedFile> files;
    for (const std::string& path : FERRY_TRY(compare_listing(part, list, written_by_others_))) {
      FERRY_TRY(check_not_abandoned());
      files.push_back({path, file_digest(path).value_or(0)});
    }
    FERRY_TRY(send_message(stream, files));
  }
  return {};
}

}  // namespace ferry::image
