#include "image/local/store_sites.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cstring>

#include "base/hang_watch.h"
#include "base/random.h"
#include "image/local/covers.h"
#include "image/local/guarded.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"
#include "image/local/root_links.h"
#include "image/local/unused_disks.h"

namespace ferry::image::local {
namespace {

// Zero if the user may make names in the directory, or may make it.
int refusal_of_names_in(const std::string& directory) {
  for (std::string path = directory;
       faccessat(AT_FDCWD, path.c_str(), W_OK | X_OK, AT_EACCESS) != 0; path = directory_of(path)) {
    if (errno != ENOENT || path == directory_of(path)) return errno;
  }
  return 0;
}

bool takes_a_store(const std::string& directory, SiteProbe probe) {
  if (refusal_of_names_in(directory) != 0) return false;
  const Result<GuardedDirectory> reached = reach_guarded(directory);
  if (!reached && reached.error().error_number == ELOOP) return false;
  if (probe == SiteProbe::rights_only) return true;
  const std::string trial = trial_store_in(directory);
  return mkdir(trial.c_str(), 0) == 0 ? rmdir(trial.c_str()) == 0 : errno == ENOENT;
}

bool has_type_of(const RootPlan& root, const std::string& path) {
  const mode_t mode = status_at(AT_FDCWD, path).value_or(Status()).mode;
  return root.is_file ? S_ISREG(mode) : S_ISDIR(mode);
}

std::uint64_t free_gibibytes_at(const std::string& path) {
  struct statvfs disk{};
  return statvfs(path.c_str(), &disk) == 0 ? disk.f_bavail * disk.f_frsize / gibibyte : 0;
}

bool allows_programs(const std::string& path) {
  struct statvfs disk{};
  return statvfs(path.c_str(), &disk) != 0 || (disk.f_flag & ST_NOEXEC) == 0;
}

std::vector<std::string> points_in_fstab() {
  std::vector<std::string> points;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/etc/fstab", "re"), endmntent);
  mntent entry{};
  std::array<char, PATH_MAX> texts{};
  while (table && getmntent_r(table.get(), &entry, texts.data(), texts.size()) != nullptr)
    points.emplace_back(entry.mnt_dir);
  return points;
}

class SiteChooser {
 public:
  SiteChooser(const Plan& plan, const Scope& scope, SiteProbe probe, Mounts mounts)
      : plan_(plan), scope_(scope), probe_(probe), mounts_(std::move(mounts)) {}

  Result<std::vector<StoreSite>> choose() {
    std::vector<StoreSite> sites(plan_.roots.size());
    for (std::size_t index = 0; index < sites.size(); ++index) {
      const RootPlan& root = plan_.roots[index];
      if (!can_hold_its_store(root)) continue;
      sites[index].directory = root.path;
      if (!is_under_bare_mount_point(root)) usable_roots_.push_back(root.path);
    }
    for (std::size_t index = 0; StoreSite & site : sites) {
      const RootPlan& root = plan_.roots[index++];
      site = site.directory.empty()
                 ? FERRY_TRY(outside(root))
                 : where_programs_run(root).value_or(beside(root).value_or(site));
    }
    return sites;
  }

 private:
  // No disk on which the job has no files may hold up its move.
  bool can_hold_its_store(const RootPlan& root) const {
    const WorkingAt working(root.path);
    if (root.is_file) return false;
    if (!root.is_unused) return refusal_of_names_in(root.path) == 0;
    return works_in_time([root, all = plan_.roots, probe = probe_] {
      return find_overlapping(root, all) == nullptr && takes_a_store(root.path, probe);
    });
  }

  // The first node has a disk there, or this host's fstab has, so this host may yet mount one.
  bool is_under_bare_mount_point(const RootPlan& root) const {
    const auto is_bare = [&](const std::string& point) {
      const WorkingAt working(point);
      return point.starts_with('/') && is_within(root.path, point) &&
             std::ranges::count(mounts_, point, &Mount::point) == 0 &&
             is_on_local_disk(point, mounts_) &&
             S_ISDIR(status_at(AT_FDCWD, point).value_or(Status()).mode);
    };
    return is_bare(root.first_mount) || std::ranges::any_of(listed_points_, is_bare);
  }

  // The ranks may yet build a program in a root that they have not used.
  std::optional<StoreSite> where_programs_run(const RootPlan& root) const {
    if (!root.is_unused || !root.may_execute || allows_programs(root.path)) return std::nullopt;
    const std::uint64_t size = std::min(root.disk_bytes, writable_size_of(root.path));
    std::vector<std::string> others = usable_roots_;
    std::erase_if(others, [&](const std::string& path) {
      return !allows_programs(path) || writable_size_of(path) < size ||
             (!root.first_mount.empty() && type_at(path, mounts_) == "tmpfs");
    });
    const std::string best = best_of(others, root);
    if (best.empty() || cover_for(root) != "") return std::nullopt;
    return StoreSite{.directory = best, .is_makeshift = true};
  }

  // Another place on the root's own disk, if that is better. A late mount would hide a store in the
  // root, and on the first node the job's script may read the whole root, as tar does.
  std::optional<StoreSite> beside(const RootPlan& root) const {
    const WorkingAt working(root.path);
    const Mount* const disk = mount_at(real_path_of(root.path), mounts_);
    const auto is_on_disk = [&](const std::string& path) {
      return !is_within(path, root.path) && !is_absent(path) &&
             mount_at(real_path_of(path), mounts_) == disk;
    };
    const std::string lasting = standard_sites.front();
    const bool has_lasting = std::ranges::count(usable_roots_, lasting) > 0 && is_on_disk(lasting);
    if (!is_under_bare_mount_point(root)) {
      const bool is_at_home = root.home_node == scope_.node && !is_absent(root.path);
      return is_at_home && has_lasting ? std::optional(StoreSite{lasting}) : std::nullopt;
    }
    const std::optional<std::string> cover = cover_for(root);
    if (!cover) return std::nullopt;
    const std::vector<std::string> others =
        has_lasting ? std::vector{lasting} : usual_directories();
    const auto found = std::ranges::find_if(others, is_on_disk);
    return found != others.end() ? std::optional(StoreSite{*found, *cover}) : std::nullopt;
  }

  Result<StoreSite> outside(const RootPlan& root) const {
    const WorkingAt working(root.path);
    StoreSite site{best_of(usable_roots_, root)};
    if (site.directory.empty()) site.directory = best_of(usual_directories(), root);
    const std::optional<std::string> cover = answers(root) ? cover_for(root) : std::nullopt;
    if (site.directory.empty() || (!cover && !root.is_unused)) {
      const int number = refusal_of_names_in(root.path);
      FERRY_TRY(refuse_root(root.path, number != 0 ? number : ENOENT));
    }
    FERRY_TRY(check_large_enough(site.directory, root));
    site.cover = cover.value_or("");
    site.is_hidden = !cover;
    site.is_makeshift = true;
    return site;
  }

  // The job would fill a smaller disk after the commit, while another spare may have the right one.
  Result<> check_large_enough(const std::string& directory, const RootPlan& root) const {
    if (root.is_unused || root.is_file) return {};
    const Mount* const disk = mount_at(real_path_of(directory), mounts_);
    const std::uint64_t size = writable_size_of(directory);
    if (size >= root.disk_bytes || (disk != nullptr && disk->point == root.first_mount)) return {};
    return plan_.accepted.check(
        Loss::mounts,
        "it has files in {0}, on a disk of {1} MiB; the user cannot write there at the "
        "destination, and the disk of {2} has only {3} MiB; let the user write in {0}",
        root.path, root.disk_bytes / mebibyte, directory, size / mebibyte);
  }

  bool answers(const RootPlan& root) const {
    return !root.is_unused || works_in_time([root, all = plan_.roots] {
      return find_overlapping(root, all) == nullptr && directory_answers(root.path);
    });
  }

  // Empty if the copy can be mounted on the root as it is, and none if it cannot be mounted.
  std::optional<std::string> cover_for(const RootPlan& root) const {
    const auto lacks_alias = [&](const Alias& alias) {
      return is_within(alias.original, root.path) && is_absent(alias.path);
    };
    if (std::ranges::any_of(plan_.aliases, lacks_alias)) return std::nullopt;
    const std::string real = real_path_of(root.path);
    if (has_type_of(root, real)) return "";
    const auto holds_it = [&](const RootPlan& other) {
      return &other != &root && (is_within(root.path, other.path) || is_within(real, other.path));
    };
    if (std::ranges::any_of(plan_.roots, holds_it)) return std::nullopt;
    return find_coverable_above(real, mounts_);
  }

  std::vector<std::string> usual_directories() const {
    std::vector<std::string> all{scope_.temporary_directory, scope_.working_directory,
                                 scope_.home_directory};
    std::erase_if(all, [&](const std::string& path) { return !is_on_local_disk(path, mounts_); });
    std::ranges::copy(standard_sites, std::back_inserter(all));
    std::erase_if(all, [&](const std::string& path) {
      return is_within_any(path, plan_.same_everywhere) ||
             is_within_any(path, scope_.declared.same_everywhere) ||
             !works_in_time([path, probe = probe_] { return takes_a_store(path, probe); });
    });
    return all;
  }

  // What was on a disk stays on one. The root's own disk comes first, and then the roomiest. A boot
  // may clear /tmp. Among equals the first is taken.
  std::string best_of(std::vector<std::string> directories, const RootPlan& root) const {
    const auto is_on_disk = [&](const std::string& path) {
      return type_at(real_path_of(path), mounts_) != "tmpfs";
    };
    std::erase_if(directories, [&](const std::string& path) {
      return is_absent(path) || !is_on_local_disk(real_path_of(path), mounts_) ||
             (!root.is_unused && !root.first_mount.empty() && !is_on_disk(path));
    });
    const auto best = std::ranges::max_element(directories, {}, [&](const std::string& path) {
      return std::tuple(is_on_disk(path),
                        place_of(path, mounts_).device == place_of(root.path, mounts_).device,
                        free_gibibytes_at(path), path != "/tmp");
    });
    return best == directories.end() ? "" : *best;
  }

  const Plan& plan_;
  const Scope& scope_;
  SiteProbe probe_;
  Mounts mounts_;
  std::vector<std::string> listed_points_ = points_in_fstab();
  std::vector<std::string> usable_roots_;
};

}  // namespace

Result<std::vector<StoreSite>> choose_sites(const Plan& plan, const Scope& scope, SiteProbe probe) {
  return SiteChooser(plan, scope, probe, FERRY_TRY(describe_disks()).mounts).choose();
}

std::uint64_t writable_size_of(const std::string& path) {
  struct statvfs disk{};
  if (statvfs(path.c_str(), &disk) != 0 || (disk.f_flag & ST_RDONLY) != 0) return 0;
  return disk.f_blocks * disk.f_frsize;
}

std::string trial_store_in(const std::string& directory) {
  return fmt::format("{}/{}{:016x}", directory, store_prefix, random_number());
}

Result<> refuse_root(const std::string& root, int error_number) {
  const int number = error_number == ENOENT ? EACCES : error_number;
  return tl::unexpected(Error{
      fmt::format("its node has files in {0}, and the destination cannot store them there: {1}; "
                  "let the user write in that directory, or give --same-everywhere {0} if the job "
                  "only reads it",
                  root, std::strerror(number)),
      number});
}

}  // namespace ferry::image::local
