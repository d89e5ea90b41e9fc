#include "image/guest/absent_libraries.h"

#include <fcntl.h>

#include "image/guest/locate.h"

namespace ferry::image {
namespace {

// Links stay in the path, so that the next host follows its own. The result ends in a slash.
std::string directory_to_note(const std::string& directory) {
  for (std::size_t end = directory.size(); end > 0;) {
    Path path;
    const std::string above = directory.substr(0, end);
    const auto found =
        static_cast<int>(syscall(SYS_openat, AT_FDCWD, above.c_str(), O_PATH | O_CLOEXEC));
    if (found < 0) {
      end = end < 2 ? 0 : directory.rfind('/', end - 2) + 1;
      continue;
    }
    const bool is_local = locate(found, path);
    syscall(SYS_close, found);
    if (!is_local || is_system_path(path.view(), false)) return "";
    const bool is_plain =
        above.starts_with('/') && above.find("/.") == above.npos && above.find("//") == above.npos;
    if (is_plain) return directory;
    return std::string(path.view()) + (path.view() == "/" ? "" : "/") + directory.substr(end);
  }
  return "";
}

}  // namespace

bool AbsentLibraries::note(const std::string& path) {
  if (syscall(SYS_access, path.c_str(), F_OK) == 0) return false;
  const std::size_t name = path.rfind('/') + 1;
  const std::string directory = (path.starts_with('/') ? "" : "./") + path.substr(0, name);
  const auto [known, is_new] = directories_.try_emplace(directory);
  if (is_new) known->second = directory_to_note(directory);
  if (known->second.empty()) return true;
  const std::string whole = known->second + path.substr(name);
  write_note(ShortPath().append("{}/{:x}{}", notes_directory, note_hash(whole), absent_note_suffix),
             Path().append("{}", whole));
  return true;
}

}  // namespace ferry::image
