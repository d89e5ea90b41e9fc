#include "image/read_only_input.h"

#include <map>

#include "image/local/paths.h"
#include "image/local/roots.h"

namespace ferry::image {
namespace {

// These hold no input, and the C library and the node's services need their sockets and locks.
// MPICH cannot start unless it can make files at the top of /dev/shm.
bool is_state_of_node(std::string_view path) {
  return is_within_any(path, std::array{"/proc", "/sys", "/run", "/dev"}) &&
         !path.starts_with("/dev/shm/");
}

// Whether each declared path is input. A bind mount may show it at further paths.
std::map<std::string, bool> resolve_declared(const DeclaredDirectories& declared,
                                             const Mounts& mounts) {
  std::map<std::string, bool> paths;
  for (const std::string& path : declared.same_everywhere) {
    for (const std::string& each : local::all_paths_to(local::resolved(path, mounts), mounts))
      paths[each] = true;
  }
  for (const std::string& path : declared.local) paths[local::resolved(path, mounts)] = false;
  return paths;
}

bool is_declared_input(std::string path, const std::map<std::string, bool>& declared) {
  while (path != "/" && !declared.contains(path) && !is_state_of_node(path))
    path = local::directory_of(path);
  const auto nearest = declared.find(path);
  return nearest != declared.end() && nearest->second && !is_state_of_node(path);
}

}  // namespace

void add_local_input(DeclaredDirectories& read_only, const DeclaredDirectories& more,
                     const Mounts& mounts) {
  for (const std::string& path : more.local) {
    if (std::ranges::count(read_only.local, path) == 0) read_only.local.push_back(path);
  }
  for (const std::string& path : more.same_everywhere) {
    if (std::ranges::count(read_only.same_everywhere, path) == 0 &&
        is_on_local_disk(local::resolved(path, mounts), mounts))
      read_only.same_everywhere.push_back(path);
  }
}

keeper::ReadOnlyMounts plan_read_only(const DeclaredDirectories& declared, const Mounts& mounts) {
  keeper::ReadOnlyMounts planned;
  if (declared.same_everywhere.empty()) return planned;
  const std::map<std::string, bool> paths = resolve_declared(declared, mounts);
  const auto can_close = [&](const std::string& path) {
    return is_on_local_disk(path, mounts) && mount_at(path, mounts)->is_writable &&
           !is_state_of_node(path);
  };
  for (const auto& [path, is_input] : paths) {
    if (!can_close(path) || mount_at(path, mounts)->point == path ||
        is_input == is_declared_input(local::directory_of(path), paths))
      continue;
    planned.new_points.push_back(path);
    if (is_input) planned.closed.push_back(path);
  }
  for (const Mount& mount : mounts) {
    if (can_close(mount.point) && is_declared_input(mount.point, paths))
      planned.closed.push_back(mount.point);
  }
  return planned;
}

Mounts mounts_of(const keeper::ReadOnlyMounts& planned, const Mounts& mounts) {
  Mounts gained;
  for (const auto* points : {&planned.new_points, &planned.closed}) {
    for (const std::string& point : *points) {
      const local::Place place = local::place_of(point, mounts);
      gained.push_back({point, std::string(type_at(point, mounts)), place.device, place.path,
                        points == &planned.new_points});
    }
  }
  return gained;
}

}  // namespace ferry::image
