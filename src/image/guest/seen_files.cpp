// Records the paths of the files whose ids the process has been shown. The source checks each
// record against the file system, so a record that is outdated or half written does no harm.
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstring>

#include "image/files/notes.h"
#include "image/guest/kept_errno.h"
#include "image/guest/state.h"

namespace ferry::image {
namespace {

using SeenPath = decltype(SeenFile::path);

// By the hash of an id: where in GuestState::seen it was last recorded.
std::array<std::atomic<std::uint16_t>, 16384> hints;

// Returns the length.
std::size_t write_path_of_directory(int directory, SeenPath& path) {
  if (directory == AT_FDCWD) {
    if (const long size = syscall(SYS_getcwd, path.data(), path.size()); size > 0) return size - 1;
  }
  std::array<char, 48> link{"/proc/thread-self/cwd"};
  if (directory != AT_FDCWD)
    *fmt::format_to(link.data(), "/proc/thread-self/fd/{}", directory) = '\0';
  return std::max(0L, syscall(SYS_readlink, link.data(), path.data(), path.size() - 1));
}

// `path` must be all zeros.
void write_path(const Location& location, SeenPath& path) {
  const std::size_t last = path.size() - 1;
  const char* const name = location.name != nullptr ? location.name : "";
  std::size_t size = *name == '/' ? 0 : write_path_of_directory(location.directory, path);
  if (size > 0 && size < last && *name != '\0') path[size++] = '/';
  std::memcpy(&path[size], name, strnlen(name, last - size));
}

const SeenFile* find_device(GuestState& state, std::uint64_t device) {
  const std::size_t count = std::atomic_ref(state.usage.device_count);
  for (const SeenFile& first :
       std::span(state.first_on_device).first(std::min(count, state.first_on_device.size()))) {
    if (first.virtual_id.device == device) return &first;
  }
  return nullptr;
}

void add_device(GuestState& state, SeenFile& first) {
  std::atomic_ref count(state.usage.device_count);
  if (count >= state.first_on_device.size()) return;
  struct statfs kind{};
  first.networked = static_cast<std::uint8_t>(syscall(SYS_statfs, first.path.data(), &kind) == 0 &&
                                              !is_local_file_system(kind.f_type));
  if (const std::size_t index = count++; index < state.first_on_device.size())
    state.first_on_device[index] = first;
}

}  // namespace

void record_seen(FileId virtual_id, mode_t mode, const Location& location) {
  GuestState* const state = guest_state();
  if (state == nullptr || S_ISSOCK(mode) || S_ISFIFO(mode)) return;
  auto& hint = hints[hash_of(virtual_id) % hints.size()];
  if (state->seen[hint].virtual_id == virtual_id) return;
  const SeenFile* const first = find_device(*state, virtual_id.device);
  if (first != nullptr && first->networked != 0) return;
  const KeptErrno kept;
  SeenFile file{virtual_id, static_cast<std::uint16_t>(mode & S_IFMT),
                static_cast<std::uint8_t>(location.follows_link)};
  write_path(location, file.path);
  if (file.path[0] != '/') return;
  // What a symbolic link leads to may be on another file system.
  if (first == nullptr && !S_ISLNK(mode)) add_device(*state, file);
  const std::size_t index = std::atomic_ref(state->usage.seen_count)++ % state->seen.size();
  state->seen[index] = file;
  hint = index;
}

}  // namespace ferry::image
