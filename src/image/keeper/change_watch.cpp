#include "image/keeper/change_watch.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstring>
#include <filesystem>

#include "image/local/paths.h"

namespace ferry::image::keeper {
namespace {

// With more, the directory stands for them all. So the records are bounded by the directories that
// the rank has not made itself.
constexpr int names_of_a_directory_max = 16;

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

}  // namespace

ChangeWatch::ChangeWatch(const std::vector<std::string>& mount_points)
    : events_(fanotify_init(FAN_REPORT_DFID_NAME | FAN_UNLIMITED_QUEUE | FAN_NONBLOCK | FAN_CLOEXEC,
                            O_RDONLY)) {
  for (const std::string& point : mount_points) {
    if (!watch(point)) unwatched_.push_back(point);
  }
}

// Only a whole file system can be watched for names and attributes. Contents are watched on the
// rank's own mount and at the close, so that a write costs nothing. A device has no contents.
bool ChangeWatch::watch(const std::string& point) {
  const auto mark = [&](unsigned kind, std::uint64_t events) {
    return fanotify_mark(events_.get(), FAN_MARK_ADD | kind, events, AT_FDCWD, point.c_str()) == 0;
  };
  struct statfs disk{};
  if (!events_ || statfs(point.c_str(), &disk) != 0 ||
      !mark(FAN_MARK_FILESYSTEM, FAN_CREATE | FAN_DELETE | FAN_MOVE | FAN_ATTRIB | FAN_ONDIR) ||
      (point != "/dev" && !mark(FAN_MARK_MOUNT, FAN_CLOSE_WRITE)))
    return false;
  points_.emplace(std::bit_cast<std::uint64_t>(disk.f_fsid),
                  Watched{point, can_name_directories(point)});
  return true;
}

void ChangeWatch::report_to(Fd records) {
  records_ = std::move(records);
  for (const std::string& point : unwatched_) append(local::ChangeRecord::unwatched, point);
}

// Only those that wait now are read, since others may add more without end. The kernel counts them
// by their headers alone.
void ChangeWatch::record_events() {
  int header_bytes = 0;
  ioctl(notice(), FIONREAD, &header_bytes);
  alignas(fanotify_event_metadata) std::array<char, 16 * kibibyte> room{};
  while (header_bytes > 0) {
    const ssize_t size = read(notice(), room.data(), room.size());
    if (size <= 0) return;
    fanotify_event_metadata event{};
    for (ssize_t at = 0; at < size; at += event.event_len, header_bytes -= sizeof event) {
      std::memcpy(&event, &room[at], sizeof event);
      if (event.pid > 1 && event.event_len > sizeof event)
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
  if (local::is_in_cache(path)) return;
  for (std::string above = path;; above = local::directory_of(above)) {
    if (recorded_.contains(above)) return;
    if (above == local::directory_of(above)) break;
  }
  if (++names_recorded_[directory] > names_of_a_directory_max) path = directory;
  recorded_.insert(path);
  append(local::ChangeRecord::changed, path);
}

void ChangeWatch::append(local::ChangeRecord kind, const std::string& path) const {
  std::ignore = write_all(records_.get(), as_bytes(static_cast<char>(kind) + path + '\0'));
}

}  // namespace ferry::image::keeper
