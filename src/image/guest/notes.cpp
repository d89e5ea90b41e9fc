#include "image/guest/notes.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <ctime>
#include <string_view>

#include "base/kernel_time.h"
#include "image/files/exclusive_mark.h"
#include "image/files/notes.h"
#include "image/guest/coordination.h"
#include "image/guest/crowded_directory.h"
#include "image/guest/file_digest.h"
#include "image/guest/kept_errno.h"
#include "image/guest/locate.h"
#include "image/guest/lookups.h"
#include "image/guest/network_notes.h"
#include "image/guest/state.h"

// System calls are made directly wherever this library has taken the C library's name.
namespace ferry::image {
namespace {

template <std::size_t capacity>
bool exists(const Text<capacity>& path) {
  struct stat status{};
  return syscall(SYS_lstat, path.c_str(), &status) == 0;
}

ShortPath note_for(std::string_view path) {
  return ShortPath().append("{}/{:x}", notes_directory, note_hash(path));
}

ShortPath note_for(const Path& path) {
  return note_for(path.view());
}

ShortPath note_for(const Path& path, std::string_view suffix) {
  return note_for(path).append("{}", suffix);
}

bool rename_note(const Path& path, std::string_view from, std::string_view to) {
  return syscall(SYS_rename, note_for(path, from).c_str(), note_for(path, to).c_str()) == 0;
}

// Whether any write from `time` on must change the file's time.
bool is_older_than(const struct stat& status, Duration time) {
  // Not a timeout: some file systems keep only seconds.
  return to_duration(status.st_mtim) + (status.st_mtim.tv_nsec == 0 ? 1s : 0s) < time;
}

bool resolve_link(Path& path) {
  const auto target = static_cast<int>(syscall(SYS_open, path.c_str(), O_PATH | O_CLOEXEC));
  const bool found = locate(target, path);
  syscall(SYS_close, target);
  return found;
}

// Zero if the file system does not keep it.
Duration birth_of(const char* path) {
  struct statx status{};
  if (syscall(SYS_statx, AT_FDCWD, path, 0, STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0)
    return {};
  return to_duration(timespec{status.stx_btime.tv_sec, status.stx_btime.tv_nsec});
}

// When the rank came to the host on which this program started.
Duration rank_start_time{};

[[gnu::constructor]] void read_rank_start_time() {
  const KeptErrno kept;
  if (struct stat status{}; syscall(SYS_stat, scratch_mount, &status) == 0)
    rank_start_time = to_duration(status.st_ctim);
}

bool is_born_since_rank_start(const Path& path) {
  return rank_start_time != Duration() && birth_of(path.c_str()) >= rank_start_time;
}

// Empty for a name in the root directory.
std::string_view directory_of(std::string_view path) {
  return path.substr(0, std::min(path.rfind('/'), path.size() - 1));
}

bool has_tree_note(std::string_view directory) {
  Path target;
  return target.read_link(note_for(directory).c_str()) && target.view().ends_with('/');
}

// Whether the path has a note of its own, or is in a tree that has a note.
bool is_noted_as_written(const Path& path) {
  if (exists(note_for(path))) return true;
  for (std::string_view above = directory_of(path.view()); !above.empty();
       above = directory_of(above)) {
    if (has_tree_note(above)) return true;
  }
  return false;
}

void write_tree_note(Path& directory) {
  const ShortPath note = note_for(directory);
  syscall(SYS_unlink, note.c_str());
  write_note(note, directory.append("/"));
}

// One note for the tree stands for all files in a large directory that the job has made. An older
// directory may hold files that have nothing to do with the job.
[[gnu::noinline]] bool note_if_crowded(std::string_view name) {
  constexpr auto crowded_bytes_min = static_cast<off_t>(64 * kibibyte);  // thousands of entries
  Path directory;
  directory.append("{}", name);
  struct stat status{};
  if (syscall(SYS_lstat, directory.c_str(), &status) != 0 || status.st_size < crowded_bytes_min ||
      status.st_uid != geteuid() || !is_born_since_rank_start(directory))
    return false;
  remember_crowded_directory(directory.c_str());
  if (!has_tree_note(name)) write_tree_note(directory);
  return true;
}

// How many notes of single paths this process has made, less those that it has removed.
std::atomic<std::int64_t> path_notes = 0;

// A process with more files than can travel saves notes where it can.
void note_path(const Path& path) {
  constexpr std::int64_t many_notes = written_paths_max + 1;
  const std::string_view directory = directory_of(path.view());
  if (is_remembered_as_crowded(directory) && has_tree_note(directory)) return;
  if (path_notes >= many_notes && note_if_crowded(directory)) return;
  if (write_note(note_for(path), path)) ++path_notes;
}

// For a use by which the ranks of one host can affect each other, although the file stays the same.
void note_as_changed(const Path& path) {
  if (!is_system_path(path.view(), false) && !is_cache(path.view()) && !is_noted_as_written(path))
    note_change(path);
}

// When the rank came to the host that it is on now.
Duration arrival_time() {
  struct stat status{};
  return syscall(SYS_stat, scratch_mount, &status) == 0 ? to_duration(status.st_ctim)
                                                        : Duration::max();
}

bool is_anothers_new(const Path& path) {
  return birth_of(path.c_str()) > std::max(arrival_time(), end_of_last_move()) &&
         !is_noted_as_written(path);
}

void note_named_pipe(int descriptor, Path& path) {
  if (path.read_link(ShortPath().append("/proc/thread-self/fd/{}", descriptor).c_str()) &&
      path.view().starts_with('/') && !is_on_network(descriptor))
    note_as_changed(path);
}

// The bounds keep `rm -r` of a large tree quick. A copy of an original that has no note is another
// file, which refuses the move.
void write_original_note(const Path& path, std::uint64_t size) {
  constexpr std::uint64_t notes_max = 4096;
  constexpr std::uint64_t bytes_max = 4096 * mebibyte;
  static std::atomic<std::uint64_t> notes = 0;
  static std::atomic<std::uint64_t> bytes = 0;
  if (bytes + size > bytes_max || notes++ >= notes_max) return;
  bytes += size;
  const std::uint64_t digest = size > 0 ? digest_in_child(path.c_str(), size) : 0;
  if (size > 0 && digest == 0) return;
  write_note(note_for(path, original_note_suffix),
             Path().append(original_note_format, size, digest, path.view()));
}

// If it follows a link, it changes `path`.
void note_original(Path& path, bool follows_link) {
  struct stat status{};
  const auto look = [&] { return syscall(SYS_lstat, path.c_str(), &status) == 0; };
  if (!look()) return;
  if (S_ISLNK(status.st_mode) && !(follows_link && resolve_link(path) && look())) return;
  if (S_ISREG(status.st_mode) && !is_noted_as_written(path) && status.st_uid == geteuid() &&
      !exists(note_for(path, original_note_suffix)) && !exists(note_for(path, removed_note_suffix)))
    write_original_note(path, status.st_size);
}

void forget(Storage storage, const Path& path) {
  if (storage == Storage::network) return forget_network_file(path);
  // If the call has failed, the note must stay, because it may stand for a whole tree.
  if (storage == Storage::none || exists(path)) return;
  note_removal(path);
  const ShortPath note = note_for(path);
  const bool was_conditional =
      syscall(SYS_unlink, note_for(path, conditional_note_suffix).c_str()) == 0;
  const bool was_noted = syscall(SYS_unlink, note.c_str()) == 0;
  if (!was_noted && !was_conditional) return;
  if (was_noted) --path_notes;
  // Another thread may have made it anew.
  if (exists(path)) write_note(note, path);
}

}  // namespace

void note_original(int directory, const char* name, bool follows_link) {
  const KeptErrno kept;
  if (Path path; locate(directory, name, path)) note_original(path, follows_link);
}

void note_open(int descriptor) {
  const KeptErrno kept;
  if (Path path; locate(descriptor, path)) note_path(path);
}

void note_open_for_write(int descriptor, bool appends) {
  const KeptErrno kept;
  Path path;
  struct stat status{};
  const Storage storage = find_path(descriptor, path, status);
  if (storage == Storage::local) note_path(path);
  if (S_ISFIFO(status.st_mode)) note_named_pipe(descriptor, path);
  if (storage == Storage::network) refresh_status(descriptor, status);
  if (storage == Storage::network) note_file_system(path, status.st_dev);
  if (storage != Storage::network || in_mpi_file_open) return;
  note_network_write(path, status.st_size == 0 && !appends);
}

void note_open_for_update(int descriptor, Duration before) {
  const KeptErrno kept;
  Path path;
  struct stat status{};
  const Storage storage = find_path(descriptor, path, status);
  if (storage == Storage::network) refresh_status(descriptor, status);
  if (storage == Storage::network) note_file_system(path, status.st_dev);
  if (storage == Storage::network && !in_mpi_file_open && !watch_for_change(descriptor, status))
    note_network_write(path, status.st_size == 0);
  if (S_ISFIFO(status.st_mode)) note_named_pipe(descriptor, path);
  if (storage != Storage::local) return;
  if (!is_older_than(status, before)) return note_path(path);
  write_note(note_for(path, conditional_note_suffix),
             Path().append(conditional_note_format, status.st_ino, status.st_size,
                           to_duration(status.st_mtim).count(), path.view()));
}

void note_close(int descriptor, bool has_buffered_output) {
  const KeptErrno kept;
  const std::optional<FileAtOpen> at_open = find_change(descriptor, has_buffered_output);
  if (!at_open) return;
  struct stat status{};
  if (Path path; find_path(descriptor, path, status) == Storage::network)
    note_network_write(path, at_open->size == 0);
}

void note_exclusive_lock(int descriptor) {
  const KeptErrno kept;
  Path path;
  if (!is_on_network(descriptor) && locate(descriptor, path)) note_as_changed(path);
}

[[gnu::noinline]] void note_if_handed_over(const Path& path, mode_t mode) {
  if (!is_anothers_new(path)) return;
  Path directory;
  directory.append("{}", directory_of(path.view()));
  if ((mode & (S_IRWXG | S_IRWXO)) == 0 || is_anothers_new(directory))
    write_note(note_for(directory, borrowed_note_suffix), directory);
}

Duration file_time() {
  return read_clock(CLOCK_REALTIME_COARSE);
}

void note_name(int directory, const char* name) {
  const KeptErrno kept;
  if (Path path; locate(directory, name, path)) note_path(path);
}

bool has_note(int directory, const char* name) {
  const KeptErrno kept;
  Path path;
  return !locate(directory, name, path) || exists(note_for(path));
}

void drop_note(int directory, const char* name) {
  const KeptErrno kept;
  if (Path path; locate(directory, name, path)) syscall(SYS_unlink, note_for(path).c_str());
}

// The parent's note of an open for update still tells whether the file has changed.
void note_inherited(int descriptor) {
  const KeptErrno kept;
  const long flags = syscall(SYS_fcntl, descriptor, F_GETFL);
  Path path;
  if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY || !locate(descriptor, path)) return;
  if (!exists(note_for(path, conditional_note_suffix)) && !is_noted_as_written(path))
    note_path(path);
}

// A move brings the rights of a directory that the job has made anyway.
void note_rights_of_directory(int descriptor) {
  const KeptErrno kept;
  Path path;
  if (!locate(descriptor, path) || is_common_directory(path.view()) || is_cache(path.view()))
    return;
  if (birth_of(path.c_str()) < arrival_time()) write_note(note_for(path, rights_note_suffix), path);
}

void note_tree(int directory, const char* name) {
  const KeptErrno kept;
  if (Path path; locate(directory, name, path)) write_tree_note(path);
}

void forget_name(int directory, const char* name) {
  const KeptErrno kept;
  Path path;
  forget(find_path(directory, name, path), path);
}

OpeningNote::OpeningNote() {
  const KeptErrno kept;
  note_.append("{}/{}{}", notes_directory, syscall(SYS_gettid), opening_note_suffix);
  syscall(SYS_symlink, "opening", note_.c_str());
}

OpeningNote::~OpeningNote() {
  const KeptErrno kept;
  syscall(SYS_unlink, note_.c_str());
}

NotedRemoval::NotedRemoval(int directory, const char* name) {
  const KeptErrno kept;
  if (is_new_file_in_crowded_directory(directory, name)) return;
  storage_ = find_path(directory, name, path_);
  if (storage_ != Storage::local) return;
  note_original(path_, false);
  // A freeze may come as the call returns. The mark counts only while the file is absent.
  has_marked_original_ = rename_note(path_, original_note_suffix, removed_note_suffix);
}

void NotedRemoval::failed() const {
  const KeptErrno kept;
  if (has_marked_original_) rename_note(path_, removed_note_suffix, original_note_suffix);
}

void NotedRemoval::succeeded() const {
  const KeptErrno kept;
  forget(storage_, path_);
}

}  // namespace ferry::image
