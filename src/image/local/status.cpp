#include "image/local/status.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <csignal>

#include "base/codec.h"
#include "base/timeouts/file_systems.h"
#include "image/files/file.h"
#include "image/files/file_flags.h"
#include "image/wire.h"

namespace ferry::image::local {

std::optional<Status> status_at(int directory, const std::string& path) {
  struct statx found{};
  if (statx(directory, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH,
            STATX_BASIC_STATS | STATX_BTIME, &found) != 0)
    return std::nullopt;
  return Status{id_of(found),
                found.stx_mode,
                found.stx_uid,
                found.stx_gid,
                found.stx_nlink,
                found.stx_size,
                found.stx_blocks * S_BLKSIZE,
                to_duration(timespec{found.stx_atime.tv_sec, found.stx_atime.tv_nsec}),
                times_of(found)};
}

Fd open_below(int directory, const std::string& path, int flags, mode_t mode) {
  open_how how{.flags = static_cast<std::uint64_t>(flags | O_NOFOLLOW | O_CLOEXEC),
               .mode = mode,
               .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  Fd file(static_cast<int>(syscall(SYS_openat2, directory, path.c_str(), &how, sizeof how)));
  if (file && (flags & O_PATH) == 0) keep_access_time(file.get());
  return file;
}

bool has_vanished(int error_number) {
  return error_number == ENOENT || error_number == ENOTDIR || error_number == ELOOP;
}

std::optional<std::vector<Name>> list_names(int directory,
                                            const std::function<bool(std::size_t)>& has_room) {
  std::vector<Name> names;
  alignas(dirent64) std::array<char, 32 * kibibyte> buffer;  // NOLINT(*-member-init): filled below
  for (ssize_t size = 0; (size = getdents64(directory, buffer.data(), buffer.size())) != 0;) {
    if (size < 0) return std::nullopt;
    for (ssize_t at = 0; at < size;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(buffer.data() + at);
      const std::string_view name = &entry->d_name[0];
      if (name != "." && name != "..")
        names.push_back({std::string(name), entry->d_type == DT_DIR || entry->d_type == DT_UNKNOWN,
                         entry->d_ino});
      at += entry->d_reclen;
    }
    if (has_room && !has_room(names.size())) {
      errno = ENOMEM;
      return std::nullopt;
    }
  }
  return names;
}

Result<Metadata> metadata_at(int descriptor) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return fail_errno("cannot read a file's mode");
  return read_metadata(path_to(descriptor), status);
}

FileState state_of(const Status& status, const Metadata& metadata, std::uint64_t contents_digest) {
  return {.mode = status.mode,
          .owner = status.owner,
          .group = status.group,
          .inode = status.id.inode,
          .size = S_ISDIR(status.mode) ? 0 : status.size,
          .modified = status.times.modified,
          .changed = status.times.changed,
          .born = status.times.born,
          .contents_digest = contents_digest,
          .attributes_digest = digest_of(encode(metadata.attributes), metadata.flags)};
}

std::uint64_t lift_restrictions(int directory, const std::string& path) {
  const Fd place = open_below(directory, path, O_PATH);
  const std::uint64_t restrictions = metadata_at(place.get()).value_or(Metadata()).restrictions;
  return restrictions != 0 && set_restrictions(path_to(place.get()), 0) ? restrictions : 0;
}

Result<> remove_tree(int directory, const std::string& path) {
  const auto unlink = [&] { return unlinkat(directory, path.c_str(), 0) == 0 || errno == ENOENT; };
  if (unlink()) return {};
  if (errno == EPERM) {
    lift_restrictions(directory, path);
    if (unlink()) return {};
  }
  if (errno != EISDIR) return fail_errno("cannot remove {}", path);
  const Fd place = open_below(directory, path, O_PATH | O_DIRECTORY);
  if (place) chmod(path_to(place.get()).c_str(), S_IRWXU);
  const Fd opened = open_below(directory, path, O_RDONLY | O_DIRECTORY);
  for (const Name& name : list_names(opened.get()).value_or(std::vector<Name>()))
    FERRY_TRY(remove_tree(opened.get(), name.text));
  if (unlinkat(directory, path.c_str(), AT_REMOVEDIR) == 0 || errno == ENOENT) return {};
  return fail_errno("cannot remove {}", path);
}

Duration file_time_now() {
  return read_clock(CLOCK_REALTIME_COARSE);
}

bool is_before_tick_of(Duration moment, Duration changed) {
  const bool has_whole_seconds = changed == std::chrono::floor<std::chrono::seconds>(changed);
  return changed < (has_whole_seconds ? moment - timeouts::coarsest_file_time : moment);
}

// The kernel grants no lease against such a process.
bool is_open(int place, OpenFor use) {
  if (!S_ISREG(status_at(place, "").value_or(Status()).mode)) return false;
  const Result<Fd> file = open_file(path_to(place), O_RDONLY | O_NONBLOCK);
  // An open within the moment of the lease sends a signal, and SIGIO would be fatal.
  if (!file || fcntl(file->get(), F_SETSIG, SIGURG) != 0) return false;
  return fcntl(file->get(), F_SETLEASE, use == OpenFor::writing ? F_RDLCK : F_WRLCK) != 0 &&
         errno == EAGAIN;
}

bool has_writer(const std::string& path) {
  return is_open(Fd(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)).get(), OpenFor::writing);
}

}  // namespace ferry::image::local
