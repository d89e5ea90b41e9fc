#include "image/keeper/change_watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sched.h>
#include <sys/fanotify.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <map>
#include <set>

#include "base/packet.h"
#include "base/timeouts/image.h"
#include "image/keeper/orders.h"
#include "image/local/change_records.h"
#include "image/local/paths.h"
#include "image/local/store_name.h"

namespace ferry::image::keeper {
namespace {

// With more, the directory stands for them all. So the records are bounded by the directories that
// the rank has not made itself.
constexpr int names_of_a_directory_max = 16;

// Each login mounts a directory there, even that which orders a drain.
constexpr const char* logins_directory = "/run/user";

// No descriptor of the mount is kept, since that would keep the host from unmounting it.
Result<std::string> path_of(const std::string& point, file_handle* directory) {
  const Fd mount = FERRY_TRY(open_file(point, O_RDONLY | O_DIRECTORY));
  const Fd opened(open_by_handle_at(mount.get(), directory, O_PATH | O_CLOEXEC));
  if (!opened) return fail_errno("cannot find a directory of {}", point);
  std::error_code error;
  const std::string link = fmt::format("/proc/self/fd/{}", opened.get());
  const std::string path = std::filesystem::read_symlink(link, error);
  if (error) return fail("cannot name a directory of {}: {}", point, error.message());
  // The kernel also gives this path to a directory outside the part that is mounted.
  return path != "/" || std::filesystem::equivalent(link, "/", error) ? path : "";
}

bool can_name_directories(const std::string& point) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> room{};
  auto* const handle = reinterpret_cast<file_handle*>(room.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount = 0;
  return name_to_handle_at(AT_FDCWD, point.c_str(), handle, &mount, 0) == 0 &&
         path_of(point, handle) == point;
}

class ChangeWatch {
 public:
  ChangeWatch(const std::vector<std::string>& mount_points, Fd records);

  // Until nobody holds the other end of the lease.
  void serve(const Fd& lease);

 private:
  struct Watched {
    std::string point;
    bool can_name_directories = false;  // an overlay's events tell only that it has changed
  };

  bool mark(unsigned action, std::uint64_t events, const std::string& point) const;
  bool watch(const std::string& point);
  void watch_new_logins();
  void record_replaced_mounts();
  void record_events();
  void record(const fanotify_event_info_fid& event);
  void record(const std::string& directory, const std::string& name);
  void record_foreign(const std::string& directory, const std::string& path);
  void append(local::ChangeRecord kind, const std::string& path) const;

  Fd mount_table_{open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)};
  Fd events_;
  Fd records_;
  std::multimap<std::uint64_t, Watched> points_;  // by the id of their file system
  std::set<std::string> recorded_;
  std::map<std::string, int> names_recorded_;             // by directory
  std::map<std::string, std::set<std::string>> foreign_;  // likewise
};

ChangeWatch::ChangeWatch(const std::vector<std::string>& mount_points, Fd records)
    : events_(fanotify_init(FAN_REPORT_DFID_NAME | FAN_UNLIMITED_QUEUE | FAN_NONBLOCK | FAN_CLOEXEC,
                            O_RDONLY)),
      records_(std::move(records)) {
  for (const std::string& point : mount_points) {
    if (!watch(point)) {
      append(local::ChangeRecord::unwatched, point);
    } else if (local::directory_of(point) == logins_directory) {
      append(local::ChangeRecord::watched, point);
    }
  }
  watch_new_logins();
}

bool ChangeWatch::mark(unsigned action, std::uint64_t events, const std::string& point) const {
  return fanotify_mark(events_.get(), action | FAN_MARK_FILESYSTEM, events, AT_FDCWD,
                       point.c_str()) == 0;
}

// A store to a mapping shows only at the close. A device has no contents.
bool ChangeWatch::watch(const std::string& point) {
  const std::uint64_t contents = point != "/dev" ? FAN_MODIFY | FAN_CLOSE_WRITE : 0;
  struct statfs disk{};
  if (statfs(point.c_str(), &disk) != 0 ||
      !mark(FAN_MARK_ADD, FAN_CREATE | FAN_DELETE | FAN_MOVE | FAN_ATTRIB | FAN_ONDIR | contents,
            point))
    return false;
  points_.emplace(std::bit_cast<std::uint64_t>(disk.f_fsid),
                  Watched{point, can_name_directories(point)});
  return true;
}

// The mark comes a moment after the mount. If the tmpfs is still empty then, nothing was missed.
void ChangeWatch::watch_new_logins() {
  std::error_code error;
  for (std::filesystem::directory_iterator each(logins_directory, error), end; each != end;
       each.increment(error)) {
    const std::string point = each->path();
    struct statfs disk{};
    struct statx status{};
    if (statfs(point.c_str(), &disk) != 0 || disk.f_type != TMPFS_MAGIC ||
        points_.contains(std::bit_cast<std::uint64_t>(disk.f_fsid)) ||
        statx(AT_FDCWD, point.c_str(), 0, 0, &status) != 0 ||
        (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0)
      continue;
    std::erase_if(points_, [&](const auto& old) { return old.second.point == point; });
    const bool is_whole = watch(point) && std::filesystem::is_empty(point, error);
    append(is_whole ? local::ChangeRecord::watched : local::ChangeRecord::unwatched, point);
  }
}

void ChangeWatch::serve(const Fd& lease) {
  int line = host_socket;
  for (bool rests = false;;) {
    std::array<pollfd, 4> events{{{mount_table_.get(), POLLPRI},
                                  {lease.get(), POLLIN},
                                  {line, POLLIN},
                                  {rests ? -1 : events_.get(), POLLIN}}};
    poll(events.data(), events.size(), rests ? timeouts::change_events_rest / 1ms : -1);
    const auto& [mounts, end, request, change] = events;
    if (mounts.revents != 0) watch_new_logins();
    record_events();
    if (end.revents != 0) return;
    rests = change.revents != 0;
    if (request.revents == 0) continue;
    record_replaced_mounts();
    if (!receive_packet(line) || !send_packet(line, as_bytes("done"))) line = -1;
  }
}

// To take from a mark an event that it lacks fails only if the file system has no mark.
void ChangeWatch::record_replaced_mounts() {
  std::erase_if(points_, [&](const auto& each) {
    if (mark(FAN_MARK_REMOVE, FAN_ACCESS, each.second.point)) return false;
    append(local::ChangeRecord::unwatched, each.second.point);
    return true;
  });
}

// Only those that wait now are read, since others may add more without end. The kernel counts them
// by their headers alone.
void ChangeWatch::record_events() {
  int header_bytes = 0;
  ioctl(events_.get(), FIONREAD, &header_bytes);
  alignas(fanotify_event_metadata) std::array<char, 16 * kibibyte> room{};
  while (header_bytes > 0) {
    const ssize_t size = read(events_.get(), room.data(), room.size());
    if (size <= 0) return;
    fanotify_event_metadata event{};
    for (ssize_t at = 0; at < size; at += event.event_len, header_bytes -= sizeof event) {
      std::memcpy(&event, &room[at], sizeof event);
      if (event.pid != 0 && event.event_len > sizeof event)
        record(*reinterpret_cast<const fanotify_event_info_fid*>(&room[at + sizeof event]));
    }
  }
}

// A directory that has gone is stale, and its parent has an event for that.
void ChangeWatch::record(const fanotify_event_info_fid& event) {
  auto* const handle = reinterpret_cast<file_handle*>(const_cast<unsigned char*>(&event.handle[0]));
  const char* const name = reinterpret_cast<char*>(handle + 1) + handle->handle_bytes;
  for (auto [each, end] = points_.equal_range(std::bit_cast<std::uint64_t>(event.fsid));
       each != end;) {
    const auto& [point, can_name] = each->second;
    const Result<std::string> directory = path_of(point, handle);
    if (can_name && (directory || directory.error().error_number == ESTALE)) {
      if (directory && !directory->empty()) record(*directory, name);
      ++each;
    } else {
      append(local::ChangeRecord::unwatched, point);
      each = points_.erase(each);
    }
  }
}

void ChangeWatch::record(const std::string& directory, const std::string& name) {
  std::string path = local::joined(directory, name);
  if (local::is_in_cache(path) || path.find(local::store_prefix) != path.npos) return;
  record_foreign(directory, path);
  for (std::string above = path;; above = local::directory_of(above)) {
    if (recorded_.contains(above)) return;
    if (above == local::directory_of(above)) break;
  }
  if (++names_recorded_[directory] > names_of_a_directory_max) path = directory;
  recorded_.insert(path);
  append(local::ChangeRecord::changed, path);
}

// Such a file may stay behind though its directory travels, so a record above it does not do.
void ChangeWatch::record_foreign(const std::string& directory, const std::string& path) {
  struct stat file{};
  if (lstat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode) || file.st_uid == 0) return;
  std::set<std::string>& known = foreign_[directory];
  if (std::ssize(known) > names_of_a_directory_max || !known.insert(path).second) return;
  append(local::ChangeRecord::foreign,
         std::ssize(known) > names_of_a_directory_max ? directory : path);
}

void ChangeWatch::append(local::ChangeRecord kind, const std::string& path) const {
  std::ignore = write_all(records_.get(), as_bytes(static_cast<char>(kind) + path + '\0'));
}

}  // namespace

// The first process only makes the namespace. The other name keeps the init from being taken for a
// rank's keeper.
Result<> watch_changes(const std::vector<std::string>& mount_points) {
  Packet packet = *FERRY_TRY(receive_packet(host_socket));
  if (packet.descriptors.size() != 2) return fail("the watch got no orders");
  if (chdir("/") != 0 || unshare(CLONE_NEWPID) != 0)
    return fail_errno("cannot make a pid namespace");
  if (fork() != 0) return {};
  prctl(PR_SET_NAME, "ferry-watch");
  std::ignore = std::signal(SIGCHLD, SIG_IGN);  // it adopts the owner services
  ChangeWatch watch(mount_points, std::move(packet.descriptors[0]));
  const Fd pids = FERRY_TRY(open_file("/proc/self/ns/pid", O_RDONLY));
  FERRY_TRY(send_packet(host_socket, as_bytes("ready"), std::array{pids.get()}));
  watch.serve(packet.descriptors[1]);
  return {};
}

}  // namespace ferry::image::keeper
