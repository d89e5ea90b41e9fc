#include "image/gate/sharing.h"

#include <sys/stat.h>

#include <map>

#include "image/proc.h"
#include "image/process_tree.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

struct FileUse {
  std::uint32_t rank = 0;
  std::string path;
  std::uint64_t device = 0;
  bool writes = false;
  bool has_descriptor = false;
};

// The link of a descriptor or a mapping in /proc has the rights with which the file was opened.
bool was_opened_for_writing(const std::string& link) {
  struct stat status{};
  return lstat(link.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0;
}

class GroupUses {
 public:
  explicit GroupUses(const GatePlaces& places) : places_(places) {}

  Result<> add_descriptors(std::uint32_t rank, int pid) {
    for (const int number : FERRY_TRY(list_proc(pid, "fd"))) {
      const std::string link = proc_path(pid, fmt::format("fd/{}", number));
      const std::string name = read_link(link).value_or("");
      if (name == "anon_inode:[io_uring]")
        return fail("rank {} has an io_uring, whose calls the gate cannot see", rank);
      const auto details = [&] {
        return read_proc(pid, fmt::format("fdinfo/{}", number)).value_or("");
      };
      if ((name == "anon_inode:inotify" || name == "anon_inode:[fanotify]") &&
          details().find(" sdev:") != std::string::npos)
        watcher_ = rank;
      struct stat status{};
      if (!is_apart(name) || stat(link.c_str(), &status) != 0 || S_ISCHR(status.st_mode)) continue;
      // It can move only after the listing, whose next call would be held.
      if (S_ISDIR(status.st_mode) && leading_number(value_after(details(), "pos")) != 0)
        return fail("rank {} is listing {}", rank, name);
      uses_.emplace(status.st_ino, FileUse{rank, name, status.st_dev, was_opened_for_writing(link),
                                           S_ISREG(status.st_mode)});
    }
    return {};
  }

  // A store through a mapping need not set the file's time, by which a later pass finds changes.
  Result<> add_mappings(std::uint32_t rank, int pid) {
    const std::string maps = FERRY_TRY(read_proc(pid, "maps"));
    for (const SmapsEntry& entry : parse_smaps(maps)) {
      if (!is_apart(entry.name)) continue;
      const std::string link =
          fmt::format("map_files/{:x}-{:x}", entry.range.start, entry.range.end());
      const bool writes = entry.shared() && (entry.permissions[1] == 'w' ||
                                             was_opened_for_writing(proc_path(pid, link)));
      if (writes && !entry.name.ends_with(" (deleted)"))
        return fail("rank {} may write {} through a mapping", rank, entry.name);
      uses_.emplace(entry.inode, FileUse{rank, std::string(entry.name), entry.device, writes});
    }
    return {};
  }

  // On overlayfs and btrfs, a mapping may show another device than a descriptor does.
  Result<> check() const {
    for (const auto& [inode, one] : uses_) {
      if (one.writes && watcher_)
        return fail("rank {} writes {}, and rank {} watches files", one.rank, one.path, *watcher_);
      if (!one.writes && !one.has_descriptor) continue;
      for (auto [next, end] = uses_.equal_range(inode); next != end; ++next) {
        const FileUse& other = next->second;
        if (other.rank == one.rank || (other.device != one.device && other.path != one.path))
          continue;
        // What a script adds to input would reach only the ranks on one node.
        if (one.writes || (other.has_descriptor && !other.writes)) {
          return fail("rank {} {} {}, which rank {} has open too", one.rank,
                      one.writes ? "writes" : "reads", one.path, other.rank);
        }
      }
    }
    return {};
  }

 private:
  // Ranks get a common memfd only from their agent, for a link or a shared window.
  bool is_apart(std::string_view name) const {
    return name.starts_with('/') && !name.starts_with("/memfd:") &&
           !name.starts_with("/dev/infiniband/") && !place_at(name, places_).shares_files;
  }

  const GatePlaces& places_;
  std::multimap<std::uint64_t, FileUse> uses_;  // by inode
  std::optional<std::uint32_t> watcher_;
};

}  // namespace

Result<> check_partable(std::span<const GatedRank> group, const GatePlaces& places) {
  GroupUses uses(places);
  for (const auto& [rank, keeper] : group) {
    for (const int pid : with_descendants(keeper)) {
      if (pid == keeper || !has_own_program(pid)) continue;
      FERRY_TRY(uses.add_descriptors(rank, pid));
      FERRY_TRY(uses.add_mappings(rank, pid));
    }
  }
  return uses.check();
}

}  // namespace ferry::image
