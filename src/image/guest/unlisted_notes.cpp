#include "image/guest/unlisted_notes.h"

#include <fcntl.h>

#include <atomic>

#include "image/guest/note_text.h"

namespace ferry::image {
namespace {

// The length of the path up to the name in the last such directory, or zero.
std::size_t end_of_unlisted_name(std::string_view path) {
  std::size_t found = 0;
  Path directory;
  for (std::size_t end = 0; (end = path.find('/', end + 1)) != path.npos;) {
    directory.append("{}", path.substr(directory.view().size(), end - directory.view().size()));
    if (syscall(SYS_access, directory.c_str(), R_OK) != 0 && errno == EACCES)
      found = std::min(path.find('/', end + 1), path.size());
  }
  return found;
}

}  // namespace

void note_if_unlisted(int descriptor) {
  static std::array<std::atomic<std::uint64_t>, 64> known;  // directories
  Path path;
  if (syscall(SYS_geteuid) == 0 ||
      !path.read_link(ShortPath().append("/proc/thread-self/fd/{}", descriptor).c_str()) ||
      is_system_path(path.view(), true))
    return;
  const std::uint64_t key = note_hash(path.view().substr(0, path.view().rfind('/')));
  if (known[key % known.size()] == key) return;
  const std::string_view name = path.view().substr(0, end_of_unlisted_name(path.view()));
  if (!name.empty()) {
    write_note(
        ShortPath().append("{}/{:x}{}", notes_directory, note_hash(name), unlisted_note_suffix),
        Path().append("{}", name));
  }
  if (name != path.view()) known[key % known.size()] = key;
}

}  // namespace ferry::image
