#include "image/files/landing.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/statvfs.h>
#include <sys/un.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/folders.h"
#include "base/random.h"
#include "image/files/contents.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// Two processes that bring different files to one path must collide before either commits. An
// abstract socket's name is a lock that leaves nothing behind. Readers need not exclude each other.
Result<Fd> reserve(const File& file, const std::string& folder) {
  struct stat status{};
  stat(folder.c_str(), &status);
  const std::uint64_t key = digest_of(as_bytes(file.path), status.st_dev);
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "ferry-file-{:x}", key);
  Fd lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!lock) return fail_errno("cannot store {}", file.path);
  // The host needs descriptors for the ranks that it has, and the kernel gives the lowest number.
  if (const long limit = sysconf(_SC_OPEN_MAX); lock.get() > limit - limit / 8) {
    return fail(
        "each arriving file, such as {}, takes a descriptor, and the destination has only {}; "
        "raise `ulimit -Hn` there, or remove files",
        file.path, limit);
  }
  if (bind(lock.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) return lock;
  if (!file.written) return lock;
  return fail("another process is bringing its own {} to the destination", file.path);
}

// NFS cannot rename without replacing.
int rename_to_free_name(const std::string& from, const std::string& to) {
  if (renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) return 0;
  if (errno != EINVAL) return -1;
  if (access(to.c_str(), F_OK) != 0) return rename(from.c_str(), to.c_str());
  errno = EEXIST;
  return -1;
}

std::string memfd_name(std::string_view path) {
  if (path.starts_with("/memfd:")) path.remove_prefix(path.find(':') + 1);
  return std::string(path.substr(0, std::min<std::size_t>(path.rfind(" (deleted)"), 200)));
}

// The files may be run, and may grow.
bool suits_nameless_files(const std::string& folder, const FileList& list) {
  std::uint64_t bytes_needed = 1024 * mebibyte;
  for (const File& file : list.files) {
    if (file.kind == FileKind::unlinked) bytes_needed += file.stamp.size;
  }
  struct statfs disk{};
  return statfs(folder.c_str(), &disk) == 0 && disk.f_type != HUGETLBFS_MAGIC &&
         (disk.f_flags & ST_NOEXEC) == 0 && disk.f_bavail * disk.f_frsize >= bytes_needed;
}

// The kernel calls such a file after its inode.
bool has_never_had_a_name(const File& file) {
  return file.path.ends_with(fmt::format("/#{} (deleted)", file.stamp.inode));
}

}  // namespace

Landing::~Landing() {
  for (const Place& place : places_) {
    if (place.reservation) unlink(place.path.c_str());
  }
}

Result<> Landing::receive(Stream& stream, const FileList& list) {
  FERRY_TRY(check_folders_and_links(list));
  left_copies_ = list.left_copies;
  folders_ = FolderLanding(list);
  std::vector<FileIndex> wanted;
  for (const File& file : list.files) {
    places_.push_back(FERRY_TRY(place(file, list)));
    if (places_.back().reservation || (places_.back().made && !travels_as_pages(file)))
      wanted.push_back(places_.size() - 1);
  }
  FERRY_TRY(send_message(stream, wanted));
  for (const FileIndex index : wanted) {
    const Place& place = places_[index];
    Fd named;
    if (!place.made) named = FERRY_TRY(open_file(place.path, O_WRONLY | O_CREAT | O_EXCL));
    const int file = (place.made ? place.made : named).get();
    FERRY_TRY(receive_contents(stream, file, place.file.stamp, place.file.path));
  }
  return {};
}

Result<Landing::Place> Landing::place(const File& file, const FileList& list) {
  if (file.kind == FileKind::scratch) return Place{file, seen_by(blank_.pid(), file.path)};
  return file.kind == FileKind::named ? place_named(file, list) : place_nameless(file, list);
}

Result<Landing::Place> Landing::place_named(const File& file, const FileList& list) {
  const Verdict verdict = FERRY_TRY(judge(file, list));
  Place place{file, file.path};
  if (verdict == Verdict::same_file) return place;
  if (struct stat here{}; stat(file.path.c_str(), &here) == 0) {
    place.replaces = stamp_of(here);
    // An equal copy is the process's own only if the process left it here. Another host's may have
    // the very same stamp, and must stay on the list.
    const auto left_here = std::ranges::find(left_copies_, LeftCopy{file.path, *place.replaces});
    const bool own = left_here != left_copies_.end();
    if (own) left_copies_.erase(left_here);
    if (verdict == Verdict::equal_copy && !own) return place;
  }
  left_copies_.push_back({file.path, file.stamp, file.written});
  if (verdict == Verdict::equal_copy) return place;
  const std::string folder = FERRY_TRY(writable_ancestor(file.path, list));
  place.reservation = FERRY_TRY(reserve(file, folder));
  place.path = fmt::format("{}/.ferry-{:016x}", folder, random_number());
  blank_.ask(keeper::Litter{place.path});
  return place;
}

// Through the process's own mounts, for linkat() works only within one.
Fd Landing::make_nameless(const std::string& folder) const {
  return Fd(::open(seen_by(blank_.pid(), folder).c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
}

Result<Landing::Place> Landing::place_nameless(const File& file, const FileList& list) const {
  Fd made;
  if (file.kind == FileKind::unlinked) {
    if (has_never_had_a_name(file) && !file.path.starts_with(scratch_path_)) {
      const Result<std::string> folder = writable_ancestor(file.path, list);
      if (folder && suits_nameless_files(*folder, list)) made = make_nameless(*folder);
    }
    if (!made) made = make_nameless(scratch_path_);
  }
  if (!made)
    made.reset(memfd_create(memfd_name(file.path).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!made || ftruncate(made.get(), static_cast<off_t>(file.stamp.size)) != 0) {
    return fail_errno("cannot store {}", file.path);
  }
  return Place{file, fmt::format("/proc/self/fd/{}", made.get()), std::move(made)};
}

Result<Fd> Landing::open(FileIndex index, int flags) const {
  if (index >= places_.size()) return fail("the image refers to a file that it does not list");
  Fd file(::open(places_[index].path.c_str(), flags | O_CLOEXEC));
  if (!file) return fail_errno("the destination cannot open {}", places_[index].file.path);
  return file;
}

Result<struct stat> Landing::status_of(FileIndex index) const {
  struct stat status{};
  if (fstat(FERRY_TRY(open(index, O_PATH)).get(), &status) == 0) return status;
  return fail_errno("the destination cannot reach {}", places_[index].file.path);
}

void Landing::restrict_access() {
  for (Place& place : places_) {
    if (!place.made) continue;
    if (!travels_as_pages(place.file)) fchmod(place.made.get(), place.file.mode);
    if (place.file.seals != 0) fcntl(place.made.get(), F_ADD_SEALS, place.file.seals);
    place.made.reset();
  }
}

Result<> Landing::publish(const Place& place) const {
  const std::string& path = place.file.path;
  FERRY_TRY(make_private_folders(std::filesystem::path(path).parent_path()));
  struct stat here{};
  const bool replace = stat(path.c_str(), &here) == 0 && stamp_of(here) == place.replaces;
  if ((replace ? rename(place.path.c_str(), path.c_str())
               : rename_to_free_name(place.path, path)) == 0) {
    chmod(path.c_str(), place.file.mode);  // not before it is in a folder that may shield it
    return {};
  }
  // A reader loses nothing if its copy stays without a name.
  if (errno == EEXIST && !place.file.written) return {};
  return fail_errno("cannot put {} in place", path);
}

// Or the process would find again what it has removed or renamed elsewhere.
void Landing::remove_outdated() {
  std::set<std::string_view> current;
  for (const Place& place : places_) current.insert(place.file.path);
  std::erase_if(left_copies_, [&](const LeftCopy& copy) {
    struct stat here{};
    return copy.written && !current.contains(copy.path) && lstat(copy.path.c_str(), &here) == 0 &&
           stamp_of(here) == copy.stamp && unlink(copy.path.c_str()) == 0;
  });
}

Result<std::pair<std::vector<LeftCopy>, std::vector<LeftFolder>>> Landing::publish() {
  remove_outdated();
  FERRY_TRY(folders_.make());
  for (const Place& place : places_) {
    if (place.reservation) FERRY_TRY(publish(place));
  }
  return std::pair(left_copies_, folders_.finish());
}

}  // namespace ferry::image
