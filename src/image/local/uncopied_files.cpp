#include "image/local/uncopied_files.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/kernel_time.h"
#include "image/local/early_list.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/roots.h"

namespace ferry::image::local {
namespace {

constexpr std::size_t named_uncopied_max = 5;

bool is_own_file(const Entry& entry) {
  return entry.status.owner == geteuid() && !S_ISDIR(entry.status.mode);
}

using EarlyCopies = std::map<std::string, EarlyCopy>;

Result<EarlyCopies> early_copies_in(const std::string& root) {
  EarlyCopies copies;
  for (const MarkId id : marks_in(root, "early")) {
    const EarlyList list = FERRY_TRY(read_early_list(root, id));
    for (const EarlyCopy& copy : list.copies) copies[copy.path] = copy;
  }
  return copies;
}

bool is_as_copied_early(const EarlyCopies& copies, const std::string& path, const Status& status) {
  const auto found = copies.find(path);
  if (found == copies.end()) return false;
  return std::ranges::any_of(std::array{found->second.present, found->second.next},
                             [&](const std::optional<FileState>& version) {
                               return version && version->modified == status.times.modified;
                             });
}

// A boot may clear a root. One that cannot be listed hides files that the job has named.
bool lacks_files(const WalkRules& rules, const DiskCopy& copy, std::uint64_t found) {
  if (unix_time() - read_clock(CLOCK_BOOTTIME) > copy.began) return false;
  const auto root = std::ranges::find(copy.roots, rules.root, &DiskCopy::Root::path);
  return root != copy.roots.end() && found < root->files && access(rules.root.c_str(), R_OK) == 0;
}

bool is_shown(const Place& place, const Mounts& shown) {
  return std::ranges::any_of(shown, [&](const Mount& mount) {
    return mount.is_writable && mount.device == place.device && is_within(place.path, mount.root) &&
           mount_at(joined(mount.point, relative_to(place.path, mount.root)), shown) == &mount;
  });
}

Result<> add_uncopied(const WalkRules& rules, const DiskCopy& copy,
                      const std::string& log_directory, std::vector<std::string>& found,
                      const std::function<bool(const std::string&)>& is_exempt = {}) {
  const Fd top = FERRY_TRY(open_guarded(rules.root, O_PATH | O_DIRECTORY));
  const Tree tree = FERRY_TRY(walk(top.get(), rules));
  const EarlyCopies early = FERRY_TRY(early_copies_in(rules.root));
  for (const Directory& directory : tree) {
    const bool has_logs = joined(rules.root, directory.path) == log_directory;
    for (const Entry& entry : directory.entries) {
      if (!is_own_file(entry) || entry.status.times.changed <= copy.began) continue;
      const std::string path = joined(directory.path, entry.name);
      if (found.size() < named_uncopied_max && !is_as_copied_early(early, path, entry.status) &&
          !(has_logs && entry.name.find(".log") != std::string::npos) &&
          !(is_exempt && is_exempt(joined(rules.root, path))))
        found.push_back(joined(rules.root, path));
    }
  }
  if (lacks_files(rules, copy, count_own_files(tree) + early.size())) found.push_back(rules.root);
  return {};
}

}  // namespace

std::uint64_t count_own_files(const Tree& tree) {
  std::uint64_t count = 0;
  for (const Directory& directory : tree)
    count += std::ranges::count_if(directory.entries, is_own_file);
  return count;
}

Result<std::vector<WalkRules>> rules_for_all_roots(Scope scope, const Disks& other) {
  scope.accepted.names.emplace_back(name_of(Loss::local_files));
  const Disks here = FERRY_TRY(describe_disks());
  const Roots roots = FERRY_TRY(find_roots(scope, here, other));
  std::set<std::string> left_out = roots.staying;
  left_out.insert(roots.paths.begin(), roots.paths.end());
  for (const Mount& mount : here.mounts) left_out.insert(mount.point);
  std::vector<WalkRules> all;
  for (const std::string& root : roots.paths) {
    WalkRules rules{.root = root, .searches_others = true, .accepted = scope.accepted};
    for (const std::string& path : left_out) {
      if (path != root && is_within(path, root)) rules.excluded.insert(relative_to(path, root));
    }
    for (const std::string& path : roots.work_directories) {
      if (!is_within(path, root)) continue;
      for (std::string step = relative_to(path, root); step != "."; step = directory_of(step))
        rules.entered.insert(step);
    }
    all.push_back(std::move(rules));
  }
  return all;
}

Result<std::vector<std::string>> find_uncopied_files(const std::vector<WalkRules>& roots,
                                                     const DiskCopy& copy,
                                                     const std::string& log_directory) {
  std::vector<std::string> found;
  for (const WalkRules& rules : roots) FERRY_TRY(add_uncopied(rules, copy, log_directory, found));
  return found;
}

Result<std::vector<std::string>> find_unshown_files(const std::vector<WalkRules>& roots,
                                                    const Mounts& shown,
                                                    const std::string& log_directory) {
  const Mounts here = FERRY_TRY(describe_disks()).mounts;
  const auto travels = [&](const std::string& path) {
    return is_shown(place_of(path, here), shown);
  };
  std::vector<std::string> found;
  for (const WalkRules& rules : roots)
    FERRY_TRY(add_uncopied(rules, {}, log_directory, found, travels));
  return found;
}

}  // namespace ferry::image::local
