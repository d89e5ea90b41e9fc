#include "image/guest/lookups.h"

#include <fcntl.h>
#include <sys/vfs.h>

#include <atomic>
#include <cstdlib>

#include "image/files/cache_notes.h"
#include "image/guest/kept_errno.h"
#include "image/guest/locate.h"
#include "image/guest/state.h"

// System calls are made directly wherever this library has taken the C library's name.
namespace ferry::image {
namespace {

// A program is no sign that the job works in its directory.
enum class Use : bool { data, program };

// The lookups that have their notes. Forgetting one costs only a few system calls.
std::atomic<std::uint64_t>& slot_of(std::uint64_t key) {
  static std::array<std::atomic<std::uint64_t>, 4096> slots;
  return slots[key % slots.size()];
}

// Asks no file server for fresh attributes.
bool look(int directory, const char* name, struct statx& status, int flags = 0) {
  return syscall(SYS_statx, directory, name, flags | AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT,
                 STATX_TYPE | STATX_MODE | STATX_UID | STATX_INO, &status) == 0;
}

ShortPath note_for(std::string_view path, std::string_view suffix) {
  return ShortPath().append("{}/{:x}{}", notes_directory, note_hash(path), suffix);
}

bool has_note(std::string_view path, std::string_view suffix) {
  struct stat status{};
  return syscall(SYS_lstat, note_for(path, suffix).c_str(), &status) == 0;
}

bool remove_note(std::string_view path, std::string_view suffix) {
  return syscall(SYS_unlink, note_for(path, suffix).c_str()) == 0;
}

// MPICH makes and removes a file of the same name on each node, in MPI_Init.
[[gnu::noinline]] void add_note(std::string_view path, std::string_view suffix) {
  if (path.starts_with("/dev/shm/mpich_shm_")) return;
  write_note(note_for(path, suffix), Path().append("{}", path));
}

std::string_view parent_of(std::string_view path) {
  return path.substr(0, std::max<std::size_t>(path.rfind('/'), 1));
}

std::string_view without_last_slashes(std::string_view name) {
  return name.substr(0, name.find_last_not_of('/') + 1);
}

[[gnu::noinline]] bool look(int directory, std::string_view name, struct statx& status,
                            int flags = 0) {
  return look(directory, Path().append("{}", name.empty() ? "." : name).c_str(), status, flags);
}

bool is_working_directory(const struct statx& status) {
  struct statx working{};
  return look(AT_FDCWD, ".", working) && id_of(working) == id_of(status);
}

bool is_named_by(const char* variable, std::string_view path) {
  const char* const value = std::getenv(variable);
  return value != nullptr && path == without_last_slashes(value);
}

// Whether a directory has much that is none of the job's business.
bool is_used_by_others(std::string_view path, const struct statx& status) {
  return is_common_directory(path) || is_named_by("HOME", path) ||
         ((status.stx_mode & S_ISVTX) != 0 && status.stx_uid != geteuid());
}

// Such a file is no sign that the job has input in its directory.
bool is_work_file(std::string_view path) {
  return has_note(path, temporary_note_suffix) ||
         (is_cache(path) && !path.ends_with('/') && has_room_for_cache_notes()) ||
         (is_named_by("TMPDIR", parent_of(path)) && has_note(path, ""));
}

[[gnu::noinline]] bool is_readable(std::string_view directory) {
  return syscall(SYS_access, Path().append("{}", directory).c_str(), R_OK) == 0;
}

// The listing of a tree leaves out others' names in a sticky directory, the settings in a home
// directory, and all in a directory that the user cannot read.
bool listing_omits_names(std::string_view directory, const struct statx& status) {
  return (status.stx_mode & S_ISVTX) != 0 || is_named_by("HOME", directory) ||
         !is_readable(directory);
}

bool is_omitted(std::string_view path, const struct statx& parent) {
  const std::string_view directory = parent_of(path);
  if (path.substr(path.rfind('/')).starts_with("/.") && is_named_by("HOME", directory)) return true;
  struct statx status{};
  return !is_readable(directory) ||
         ((parent.stx_mode & S_ISVTX) != 0 && look(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW) &&
          status.stx_uid != geteuid());
}

// Once a quarter of the notes is used, a directory that gets ever new names becomes a tree. One
// name in thousands asks, so that a directory with a few new names stays as it is.
bool is_one_name_too_many(std::string_view path) {
  constexpr std::size_t names_per_check = 2048;
  struct statfs notes{};
  return note_hash(path) % names_per_check == 0 &&
         syscall(SYS_statfs, notes_directory, &notes) == 0 &&
         notes.f_files - notes.f_ffree > note_count_max / 4;
}

// A tree ends where anything is mounted, and at a name that its listing omits.
bool is_in_noted_tree(std::string_view path, FileId id) {
  std::string_view below;
  for (struct statx status{}; path.size() > 1; below = path, path = parent_of(path)) {
    if (!look(AT_FDCWD, path, status) || id_of(status).device != id.device) return false;
    if (!below.empty() && is_omitted(below, status)) return false;
    if (has_note(path, tree_note_suffix)) return true;
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) return false;
  }
  return false;
}

// Whether the directory of `path` is in a tree now. One that the process has only passed through,
// or has searched in vain, may be anybody's.
bool note_directory(std::string_view directory, const struct statx& status, std::string_view path,
                    bool is_file) {
  if (is_in_noted_tree(directory, id_of(status))) return true;
  const bool works_there = ((is_file && !is_work_file(path)) || is_working_directory(status)) &&
                           !is_used_by_others(directory, status);
  if (!works_there && (directory == "/" || !is_one_name_too_many(path))) return false;
  add_note(directory, tree_note_suffix);
  return true;
}

// Returns whether all later lookups in that directory are covered too.
[[gnu::noinline]] bool note_name_in(int descriptor, const struct statx& parent,
                                    std::string_view last, bool is_file, Use use) {
  Path path;
  struct stat status{};
  const Storage storage = find_path(descriptor, path, status);
  const std::string_view directory = path.view();
  const bool is_users = parent.stx_uid == geteuid() && parent.stx_uid != 0;
  if (storage == Storage::none || is_system_path(directory, is_users)) return true;
  path.append("{}{}", directory == "/" ? "" : "/", last);
  if (storage == Storage::local) {
    if (note_directory(directory, parent, path.view(), is_file && use == Use::data)) {
      if (!listing_omits_names(directory, parent)) return true;
      if (!is_omitted(path.view(), parent)) return false;
    }
    const bool lists_home = is_named_by("HOME", directory) && !is_common_directory(directory);
    if (last.empty() ? lists_home : !is_system_path(path.view(), is_users))
      add_note(path.view(), name_note_suffix);
    return false;
  }
  if (is_file)
    write_note(ShortPath().append("{}/{:x}{}", notes_directory, status.st_dev, served_note_suffix),
               path);
  return is_file;
}

// Notes the last name on the path whose directory exists. An empty one stands for a listing.
// Returns false if that was known.
bool note_last_name(int directory, std::string_view name, Use use = Use::data) {
  struct statx parent{};
  std::string_view above;
  while (above = name.substr(0, name.rfind('/') + 1), !look(directory, above, parent)) {
    name = without_last_slashes(above);
    if (name.empty()) return false;
  }
  const std::uint64_t key = hash_of({hash_of(id_of(parent)) + move_count(), note_hash(above)});
  if (slot_of(key) == key) return false;
  const std::string_view last = name.substr(above.size());
  if (last == "." || last == "..") return true;
  struct statx status{};
  const bool is_file = last.empty() || (look(directory, name, status) && S_ISREG(status.stx_mode));
  const std::uint64_t name_key =
      hash_of({key + (is_file ? 1 + static_cast<int>(use) : 0), note_hash(last)});
  if (slot_of(name_key) == name_key) return false;
  const auto descriptor = static_cast<int>(
      syscall(SYS_openat, directory, Path().append("{}.", above).c_str(), O_PATH | O_CLOEXEC));
  if (descriptor < 0) return false;
  const std::uint64_t known = note_name_in(descriptor, parent, last, is_file, use) ? key : name_key;
  syscall(SYS_close, descriptor);
  slot_of(known) = known;
  return true;
}

// Notes have resolved paths, so each symbolic link on the way must be the same on the next host.
void note_path_and_links(int directory, std::string_view name, Use use) {
  if (!note_last_name(directory, name, use)) return;
  for (std::size_t end = name.find('/', 1); end != name.npos; end = name.find('/', end + 1)) {
    struct statx status{};
    if (!look(directory, name.substr(0, end), status, AT_SYMLINK_NOFOLLOW)) return;
    if (S_ISLNK(status.stx_mode)) note_last_name(directory, name.substr(0, end));
  }
}

// What else a link leads to needs no note, and a move that found it open would fail. A namespace
// passes for a regular file, but its link in /proc has no path.
bool leads_to_file(int directory, const char* name, const struct statx& link) {
  struct statx status{};
  if (!look(directory, name, status) || !(S_ISREG(status.stx_mode) || S_ISDIR(status.stx_mode)))
    return false;
  if (!look(AT_FDCWD, "/proc", status) || id_of(status).device != id_of(link).device) return true;
  char first = 0;
  syscall(SYS_readlinkat, directory, name, &first, 1);
  return first == '/';
}

[[gnu::noinline]] void note_link_target(int directory, const char* name, Use use) {
  const auto target = static_cast<int>(syscall(SYS_openat, directory, name, O_PATH | O_CLOEXEC));
  if (target < 0) return;
  Path path;
  struct stat status{};
  const Storage storage = find_path(target, path, status);
  syscall(SYS_close, target);
  if (storage != Storage::none) note_last_name(AT_FDCWD, path.view(), use);
}

// The first call keeps a bad address from raising a signal.
void note_use(int directory, const char* name, Use use) {
  const KeptErrno kept;
  struct statx status{};
  const bool exists = look(directory, name, status, AT_SYMLINK_NOFOLLOW);
  if ((!exists && errno != ENOENT && errno != ENOTDIR) || *name == '\0') return;
  note_path_and_links(directory, without_last_slashes(name), use);
  if (exists && S_ISLNK(status.stx_mode) && leads_to_file(directory, name, status))
    note_link_target(directory, name, use);
}

}  // namespace

void note_lookup(int directory, const char* name) {
  note_use(directory, name, Use::data);
}

void note_program(const char* name) {
  note_use(AT_FDCWD, name, Use::program);
}

void note_listing(int directory, const char* name) {
  const KeptErrno kept;
  note_last_name(directory, name != nullptr ? Path().append("{}/", name).view() : "");
}

void note_pattern(const char* pattern) {
  const std::string_view whole = pattern;
  const std::size_t wildcard = whole.find_first_of("*?[{");
  if (wildcard == whole.npos) return;
  const KeptErrno kept;
  note_last_name(AT_FDCWD, whole.substr(0, whole.rfind('/', wildcard) + 1));
}

void note_if_temporary(int directory, const char* name, mode_t mode) {
  const KeptErrno kept;
  if (Path path; (mode & (S_IRWXG | S_IRWXO)) == 0 && locate(directory, name, path))
    write_note(note_for(path.view(), temporary_note_suffix), path);
}

// The mark of a change passes from a removed directory to its parent, so marks do not pile up.
void note_removal(const Path& path) {
  remove_note(path.view(), tree_note_suffix);
  remove_note(path.view(), changed_note_suffix);
  remove_note(path.view(), tidied_note_suffix);
  if (is_cache(path.view())) remove_note(path.view(), cached_note_suffix);
  if (remove_note(path.view(), temporary_note_suffix)) {
    remove_note(path.view(), name_note_suffix);
    return add_note(parent_of(path.view()), tidied_note_suffix);
  }
  note_change(path);
}

void note_change(const Path& path) {
  const std::string_view parent = parent_of(path.view());
  struct statx status{};
  const bool is_own = look(AT_FDCWD, parent, status) && is_in_noted_tree(parent, id_of(status));
  add_note(is_own ? parent : path.view(), changed_note_suffix);
}

}  // namespace ferry::image
