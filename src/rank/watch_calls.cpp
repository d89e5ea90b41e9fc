// Preloaded into the program. See image/watch_note.h.
#include <fcntl.h>
#include <sys/inotify.h>

#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/note_text.h"
#include "image/watch_note.h"

namespace ferry::image {
namespace {

// Every watch of a long run may have another path, so a new note may replace an old one.
constexpr std::size_t watch_note_slots = note_count_max / 4;
constexpr std::size_t slots_tried = 16;

void note_watch(const char* name, bool follows_link) {
  const KeptErrno kept;
  const long file =
      syscall(SYS_openat, AT_FDCWD, name, O_PATH | O_CLOEXEC | (follows_link ? 0 : O_NOFOLLOW));
  if (file < 0) return;
  Path path;
  const bool has_path = path.read_link(ShortPath().append("/proc/self/fd/{}", file).c_str());
  syscall(SYS_close, file);
  for (std::size_t tried = 1; has_path && tried <= slots_tried; ++tried) {
    const std::size_t slot = (note_hash(path.view()) + tried) % watch_note_slots;
    const auto note = ShortPath().append("{}/{:x}{}", notes_directory, slot, watch_note_suffix);
    if (Path old; old.read_link(note.c_str())) {
      if (old.view() == path.view()) return;
      if (tried < slots_tried) continue;
      syscall(SYS_unlink, note.c_str());
    }
    if (syscall(SYS_symlink, path.c_str(), note.c_str()) == 0) return;
  }
}

}  // namespace
}  // namespace ferry::image

#pragma GCC visibility push(default)

int inotify_add_watch(int events, const char* name, std::uint32_t mask) noexcept {
  const int watch = FERRY_NEXT(inotify_add_watch)(events, name, mask);
  if (watch >= 0) ferry::image::note_watch(name, (mask & IN_DONT_FOLLOW) == 0);
  return watch;
}

#pragma GCC visibility pop
