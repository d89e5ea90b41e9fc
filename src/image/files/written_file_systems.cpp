#include "image/files/written_file_systems.h"

#include <filesystem>

#include "image/files/mounts.h"
#include "image/files/notes.h"
#include "image/files/sync.h"
#include "image/proc.h"

namespace ferry::image {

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
  std::error_code error;
  std::filesystem::directory_iterator note(notes, error);
  for (; !error && note != decltype(note)(); note.increment(error)) {
    if (note->path().native().ends_with(file_system_note_suffix))
      paths.insert(FERRY_TRY(read_link(note->path())));
  }
  if (error) return fail("cannot list the file systems that it has written: {}", error.message());
  return paths;
}

std::string noted_static_program(int keeper_pid) {
  return read_link(seen_by(keeper_pid, notes_directory) + "/" + static_program_note).value_or("");
}

Result<> sync_mounts(const std::string& static_program) {
  WritableMounts mounts = FERRY_TRY(writable_mounts());
  if (static_program.empty()) return sync_mount_points(mounts.others, IfSilent::pass_over);
  mounts.others.merge(mounts.local);
  const Result<> synced = sync_mount_points(mounts.others, IfSilent::fail);
  if (synced) return {};
  return fail("a rank has run the static program {}, which may have written anywhere: {}",
              static_program, synced.error().message);
}

}  // namespace ferry::image
