#include "image/files/written_file_systems.h"

#include "base/log.h"
#include "base/refusal.h"
#include "image/files/mounts.h"
#include "image/files/notes.h"
#include "image/files/sync.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

Result<> sync_servers(const WritableMounts& mounts) {
  std::set<std::string> points = mounts.others;
  points.insert(mounts.fuse.begin(), mounts.fuse.end());
  std::set<std::string> silent = FERRY_TRY(sync_mount_points(points));
  for (const std::string& point : silent) log_warning("{} does not answer", point);
  // The kernel gives a FUSE program all of a file's data when that is closed or unmapped.
  std::erase_if(silent, [&](const std::string& point) { return mounts.fuse.contains(point); });
  Result<> synced = silent.empty() ? Result<>() : sync_host();
  if (!failed_as(synced, ErrorKind::hang)) return synced;
  return fail("the node has data that it cannot write out, and {} does not answer",
              *silent.begin());
}

}  // namespace

Result<std::set<std::string>> written_file_systems(int pid, const FileList& list) {
  std::map<std::uint64_t, std::string> by_device;
  for (const File& file : list.files) {
    if (file.kind == FileKind::named && file.networked && file.written)
      by_device[file.device] = parent_of(file.path);
  }
  for (const auto& [directory, working, listing] : list.held_directories) {
    if (working && directory.networked) by_device[directory.device] = directory.path;
  }
  std::set<std::string> paths;
  for (const auto& [device, path] : by_device) paths.insert(seen_by(pid, path));
  for (const std::string& path : FERRY_TRY(noted_file_systems(seen_by(pid, notes_directory))))
    paths.insert(seen_by(pid, path));
  return paths;
}

Result<std::set<std::string>> noted_file_systems(const std::string& notes) {
  std::set<std::string> paths;
  for (const auto& note : FERRY_TRY(list_directory(notes))) {
    if (note.extension() == file_system_note_suffix) paths.insert(FERRY_TRY(read_link(note)));
  }
  return paths;
}

Result<> sync_mounts(LocalDisks local_disks) {
  const WritableMounts mounts = FERRY_TRY(writable_mounts());
  Result<> outcome = sync_servers(mounts);
  if (local_disks == LocalDisks::skip) return outcome;
  if (const auto synced = sync_mount_points(mounts.local); !synced)
    log_warning("{}", synced.error().message);
  return outcome;
}

}  // namespace ferry::image
