#include "image/files/nfs_writers.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include <ranges>

#include "base/kernel_time.h"
#include "image/files/client_cache.h"
#include "image/files/file.h"
#include "image/files/lock_gate.h"
#include "image/files/noted.h"
#include "image/files/notes.h"
#include "image/files/sharers.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

struct NfsWrite {
  std::string path;
  Duration modified{};
  bool write_only = false;
  bool locked = false;  // with locks that the server knows of
};

// Of a descriptor's mount, among those in /proc/PID/mountinfo.
Coherence coherence_at(std::string_view mounts, std::string_view fdinfo) {
  const std::string start = fmt::format("{} ", value_after(fdinfo, "mnt_id"));
  for (const std::string_view mount : lines_of(mounts)) {
    if (mount.starts_with(start)) return coherence_of(mount);
  }
  return {};
}

class NfsWrites {
 public:
  NfsWrites(int pid, NfsAttributes attributes)
      : pid_(pid), mounts_(read_proc(pid, "mountinfo").value_or("")), attributes_(attributes) {
    for (const int each : with_descendants(pid)) {
      for (const auto& [path, link] : open_for_writing(each)) add_open(each, path, link);
    }
  }

  // Only the server knows whether another host has removed the file.
  void add_noted(const std::string& path) {
    const Result<Fd> file = open_file(seen_by(pid_, path), O_PATH);
    if (!file) return;
    const std::string link = proc_path(getpid(), fmt::format("fd/{}", file->get()));
    add(path, link, fdinfo_of(getpid(), link), AT_STATX_FORCE_SYNC, true);
  }

  std::map<Inode, NfsWrite> files;

 private:
  static std::string fdinfo_of(int pid, const std::string& link) {
    return read_proc(pid, "fdinfo" + link.substr(link.rfind('/'))).value_or("");
  }

  void add_open(int pid, const std::string& path, const std::string& link) {
    const std::string info = fdinfo_of(pid, link);
    add(path, link, info, 0,
        (leading_number(value_after(info, "flags"), 8) & O_ACCMODE) == O_WRONLY);
  }

  void add(const std::string& path, const std::string& link, std::string_view fdinfo, int sync,
           bool write_only) {
    if (attributes_ == NfsAttributes::cached) sync = AT_STATX_DONT_SYNC;
    const Coherence coherence = coherence_at(mounts_, fdinfo);
    struct statx status{};
    if (coherence == Coherence() ||
        statx(AT_FDCWD, link.c_str(), sync, STATX_INO | STATX_MTIME, &status) != 0 ||
        has_coordinated(pid_, status.stx_ino, Coordination::mpi_io)) {
      return;
    }
    const bool has_locked = has_coordinated(pid_, status.stx_ino, Coordination::locks);
    if (coherence.of_writes && !has_locked) return;
    NfsWrite& write = files[{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino}];
    write.path = path;
    write.modified = to_duration(timespec{status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec});
    write.write_only |= write_only;
    write.locked = has_locked && coherence.of_locks;
  }

  int pid_;
  std::string mounts_;
  NfsAttributes attributes_;
};

// Moves the files that both write without locks from `ours` to `paths`.
void take_conflicts(std::map<Inode, NfsWrite>& ours, const std::map<Inode, NfsWrite>& theirs,
                    std::vector<SharedWrite>& paths) {
  for (const auto& [inode, write] : theirs) {
    const auto shared = ours.find(inode);
    if (shared == ours.end() || (write.locked && shared->second.locked)) continue;
    paths.push_back({ours.extract(shared).mapped().path});
  }
}

// By the time of their last use.
std::multimap<Duration, std::string> read_table(int pid, const NoteTable& table) {
  std::multimap<Duration, std::string> paths;
  for (const auto& note : list_notes(pid).value_or(FilePaths())) {
    struct stat status{};
    if (!note.native().ends_with(table.suffix) || lstat(note.c_str(), &status) != 0) continue;
    if (const Result<std::string> path = read_link(note))
      paths.emplace(to_duration(status.st_mtim), *path);
  }
  return paths;
}

// Only recent notes of new files count. A file is no obstacle if another node writes it too, but
// that node's table may have lost its older notes. Ranks would then be refused for each file that
// the whole job has made in turns.
std::set<std::string> recent_network_paths(int pid) {
  std::set<std::string> paths;
  for (const auto& [time, path] : read_table(pid, updated_file_notes)) paths.insert(path);
  const auto notes = read_table(pid, new_file_notes);
  const std::size_t old = notes.size() - std::min(notes.size(), new_file_notes.slots / 4);
  for (const auto& [time, path] : notes | std::views::drop(old)) paths.insert(path);
  return paths;
}

bool has_overflowed(int pid) {
  return read_link(seen_by(pid, fmt::format("{}/{}", notes_directory, overflow_note))).has_value();
}

}  // namespace

std::set<std::string> noted_network_paths(int pid) {
  return noted_paths(pid, {updated_file_notes.suffix, new_file_notes.suffix});
}

const std::multimap<std::string, int>& NfsWriters::pids_by_path() {
  return pids_by_path_.get([this] {
    std::multimap<std::string, int> found;
    for (const int pid : neighbours_.pids) {
      for (const std::string& path : noted_network_paths(pid)) found.emplace(path, pid);
      for (const int each : with_descendants(pid)) {
        for (const auto& [path, link] : open_for_writing(each)) found.emplace(path, pid);
      }
    }
    return found;
  });
}

const std::multimap<std::uint64_t, int>& NfsWriters::pids_by_open_inode() {
  return pids_by_open_inode_.get([this] {
    std::multimap<std::uint64_t, int> found;
    for (const int pid : neighbours_.pids) {
      const NfsWrites open(pid, NfsAttributes::cached);
      for (const auto& [inode, write] : open.files) found.emplace(inode.second, pid);
    }
    return found;
  });
}

const std::vector<OutsiderWrite>& NfsWriters::outsider_writes() {
  static const std::vector<OutsiderWrite> none;
  return neighbours_.includes_outsiders ? outsiders_.get(list_outsider_writes) : none;
}

// A closed file is looked up only if another process writes the same path.
std::vector<SharedWrite> NfsWriters::unlocked_shared_files(int pid, Duration started) {
  const auto is_other = [pid](int neighbour) { return neighbour != pid; };
  const bool has_neighbours = std::ranges::any_of(neighbours_.pids, is_other);
  if (!has_neighbours && !neighbours_.includes_outsiders) return {};
  const auto writers_of = [this](const std::string& path) {
    const auto [first, last] = pids_by_path().equal_range(path);
    return std::ranges::subrange(first, last) | std::views::values;
  };
  NfsWrites ours(pid, attributes_);
  for (const std::string& path :
       neighbours_.job_has_other_nodes ? recent_network_paths(pid) : noted_network_paths(pid)) {
    if (!is_cache(path) && (std::ranges::any_of(writers_of(path), is_other) ||
                            std::ranges::count(outsider_writes(), path, &OutsiderWrite::path) > 0))
      ours.add_noted(path);
  }
  std::erase_if(ours.files, [&](const auto& entry) {
    return !entry.second.write_only && entry.second.modified < started;
  });
  std::vector<SharedWrite> paths;
  if (ours.files.empty()) return paths;
  for (const auto& [outsider, path, link] : outsider_writes()) {
    const std::optional<Inode> inode = inode_at(link, AT_STATX_DONT_SYNC);
    if (inode && ours.files.contains(*inode))
      paths.push_back({ours.files.extract(*inode).mapped().path, outsider});
  }
  std::set<int> writers;
  for (const auto& [inode, write] : ours.files) {
    for (const int each : writers_of(write.path)) writers.insert(each);
    for (auto [each, end] = pids_by_open_inode().equal_range(inode.second); each != end; ++each)
      writers.insert(each->second);
  }
  for (const int neighbour : writers | std::views::filter(is_other)) {
    if (ours.files.empty()) break;
    NfsWrites theirs(neighbour, NfsAttributes::cached);
    for (const auto& [inode, write] : ours.files) {
      if (std::ranges::count(writers_of(write.path), neighbour) > 0) theirs.add_noted(write.path);
    }
    take_conflicts(ours.files, theirs.files, paths);
  }
  return paths;
}

bool NfsWriters::may_have_forgotten(int pid) {
  const std::vector<int>& overflowed = overflowed_.get([this] {
    std::vector<int> found = neighbours_.pids;
    std::erase_if(found, std::not_fn(has_overflowed));
    return found;
  });
  const auto has_updated = [](int one) {
    return has_overflowed(one) || !read_table(one, updated_file_notes).empty();
  };
  const bool is_full = has_overflowed(pid);
  return std::ranges::any_of(is_full ? neighbours_.pids : overflowed, [&](int neighbour) {
    return neighbour != pid && has_updated(is_full ? neighbour : pid);
  });
}

Result<> check_separation(const SharedWrite& write, const AcceptedLosses& accepted) {
  if (write.outsider != 0) {
    return accepted.check(Loss::nfs_writers,
                          "it writes {}, which process {} on its node has open for writing too, "
                          "and from two clients of its file server they would overwrite each "
                          "other's records",
                          write.path, write.outsider);
  }
  return accepted.check(Loss::nfs_writers,
                        "it and another rank on its node write {} without locks, or under locks "
                        "that its mount may keep within their node, and from two clients of its "
                        "file server they would overwrite each other's records",
                        write.path);
}

}  // namespace ferry::image
