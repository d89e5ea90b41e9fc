#include "image/local/root_links.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "image/files/notes.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

namespace fs = std::filesystem;

// Follows each link on the way itself, and stops before a file server.
bool ends_on_local_disk(const fs::path& path, const Mounts& mounts, int links_left = 40) {
  fs::path step;
  for (auto name = path.begin(); name != path.end(); ++name) {
    step = (step / *name).lexically_normal();
    if (!is_on_local_disk(step, mounts)) return false;
    const std::string target = link_target_at(AT_FDCWD, step);
    if (target.empty()) continue;
    fs::path next = step.parent_path() / target;
    while (++name != path.end()) next /= *name;
    return links_left > 0 && ends_on_local_disk(next, mounts, links_left - 1);
  }
  return true;
}

// A file server is not asked, since it may hang.
void add_links_on_way_to(const std::string& path, const Mounts& mounts,
                         std::set<std::string>& links) {
  fs::path step;
  for (const fs::path& name : fs::path(path).lexically_normal()) {
    step /= name;
    if (!is_on_local_disk(step, mounts)) return;
    const std::string target = link_target_at(AT_FDCWD, step);
    if (target.empty()) continue;
    if (!ends_on_local_disk(step, mounts)) return;
    links.insert(step);
  }
}

}  // namespace

std::vector<RootLink> find_links(const std::vector<std::string>& met, const Scope& scope,
                                 const Mounts& mounts) {
  FilePaths ways = list_directory("/").value_or(FilePaths());
  for (const char* const directory : {"/mnt", "/opt", "/srv", "/usr/local", "/var"}) {
    if (is_on_local_disk(directory, mounts) && link_target_at(AT_FDCWD, directory).empty())
      std::ranges::move(list_directory(directory).value_or(FilePaths()), std::back_inserter(ways));
  }
  ways.insert(ways.end(), met.begin(), met.end());
  for (const std::string& path : scope.known_paths) {
    if (!is_system_path(path, true)) ways.emplace_back(path);
  }
  ways.insert(ways.end(), scope.declared.local.begin(), scope.declared.local.end());
  ways.insert(ways.end(),
              {scope.working_directory, scope.temporary_directory, scope.home_directory});
  std::set<std::string> paths;
  for (const fs::path& way : ways) add_links_on_way_to(way, mounts, paths);
  std::vector<RootLink> links;
  links.reserve(paths.size());
  for (const std::string& path : paths) links.push_back({path, real_path_of(path)});
  return links;
}

Result<> check_links(const RootPlan& root, const AcceptedLosses& accepted) {
  for (const auto& [path, target] : root.links) {
    if (root.is_unused || real_path_of(path) == real_path_of(target)) continue;
    FERRY_TRY(accepted.check(
        Loss::local_files,
        "{} leads to {} on its first node, and not at the destination; make that link there", path,
        target));
  }
  return {};
}

std::string real_path_of(const std::string& path) {
  std::error_code error;
  std::string real = fs::weakly_canonical(path, error);
  return error ? path : real;
}

const RootPlan* find_overlapping(const RootPlan& root, const std::vector<RootPlan>& roots) {
  const std::string real = real_path_of(root.path);
  if (real == root.path) return nullptr;
  const auto found = std::ranges::find_if(roots, [&](const RootPlan& other) {
    const std::string others = real_path_of(other.path);
    return is_within(real, others) != is_within(root.path, other.path) ||
           is_within(others, real) != is_within(other.path, root.path);
  });
  return found == roots.end() ? nullptr : &*found;
}

Result<std::vector<Bind>> prepare_relative_links(const StoredRoot& root, const Mounts& mounts) {
  std::set<std::string> links;
  add_links_on_way_to(root.record.root, mounts, links);
  std::vector<Bind> binds;
  for (const std::string& link : links) {
    const std::string own = root.file("link.") + std::to_string(binds.size());
    const fs::path target =
        fs::path(real_path_of(link)).lexically_relative(real_path_of(directory_of(link)));
    if (!symlink_guarded(target, own)) return fail_errno("cannot make {}", own);
    binds.push_back({.from = own, .to = link, .covers_link = true});
  }
  return binds;
}

}  // namespace ferry::image::local
