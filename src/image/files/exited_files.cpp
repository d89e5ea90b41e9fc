#include "image/files/exited_files.h"

#include <fcntl.h>

#include <algorithm>

#include "image/files/closed.h"
#include "image/files/sync.h"
#include "image/files/written_file_systems.h"
#include "image/proc.h"

namespace ferry::image {

Fd hold_notes(int keeper_pid) {
  return Fd(open(seen_by(keeper_pid, notes_directory).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

Result<> sync_exited_files(const Fd& notes, const std::string& working_directory, FileList& local) {
  std::set<std::string> file_systems = FERRY_TRY(noted_file_systems(path_to(notes.get())));
  file_systems.insert(working_directory);
  FERRY_TRY(sync_file_systems(file_systems));
  const NotedPaths noted = FERRY_TRY(read_held_notes(path_to(notes.get())));
  std::set<std::string> paths;
  local.boot_id = boot_id();
  for (struct stat status{}; const std::string& path : noted.written) {
    if (lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) continue;
    paths.insert(path);
    if (std::ranges::count(local.files, status.st_dev, &File::device) == 0)
      local.files.push_back(file_from(path, status));
  }
  return sync_files(paths).and_then([&] { return noted.all_readable; });
}

std::vector<std::uint64_t> devices_seen_here(const FileList& local) {
  std::vector<std::uint64_t> devices;
  for (const File& file : local.files) {
    if (is_seen_here(file, local)) devices.push_back(file.device);
  }
  return devices;
}

}  // namespace ferry::image
