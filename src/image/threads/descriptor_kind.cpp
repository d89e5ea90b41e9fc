#include "image/threads/descriptor_kind.h"

#include <fcntl.h>
#include <linux/major.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>

#include "image/borrow.h"
#include "image/proc.h"
#include "image/socket_option.h"

namespace ferry::image {
namespace {

DescriptorKind kind_of_device(unsigned major, unsigned minor) {
  constexpr unsigned kernel_log = 11;
  if (major == MEM_MAJOR && minor != kernel_log) return DescriptorKind::endless_device;
  const bool is_terminal =
      major == TTY_MAJOR || major == TTYAUX_MAJOR || major == UNIX98_PTY_SLAVE_MAJOR;
  return is_terminal ? DescriptorKind::pipe_or_terminal : DescriptorKind::other;
}

std::uint64_t flags_in(std::string_view info) {
  return leading_number(value_after(info, "flags"), 8);
}

// To close a duplicate of a file could write that file out, and some file systems ask their server
// even for cached attributes. So /proc decides where it can: only a file on a disk has a position,
// and only a device's read is ever continued.
DescriptorKind kind_of_file(int pid, const std::string& link, std::string_view name,
                            std::string_view info) {
  if ((flags_in(info) & O_ACCMODE) == O_RDONLY && name.find("/dev/") == name.npos)
    return DescriptorKind::other;
  rlimit limit{};
  prlimit(pid, RLIMIT_FSIZE, nullptr, &limit);
  if (leading_number(value_after(info, "pos")) > 0 && limit.rlim_cur == RLIM_INFINITY)
    return DescriptorKind::regular_file;
  struct statx status{};
  statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE, &status);
  if (S_ISFIFO(status.stx_mode)) return DescriptorKind::pipe_or_terminal;
  if (S_ISCHR(status.stx_mode)) return kind_of_device(status.stx_rdev_major, status.stx_rdev_minor);
  const bool may_grow = S_ISREG(status.stx_mode) && status.stx_size < limit.rlim_cur;
  return may_grow ? DescriptorKind::regular_file : DescriptorKind::other;
}

}  // namespace

CallsDescriptor look_at_descriptor(int pid, int pidfd, int number) {
  const std::string link = proc_path(pid, fmt::format("fd/{}", number));
  std::error_code closed;
  const std::string name = std::filesystem::read_symlink(link, closed);
  const std::string info = read_proc(pid, fmt::format("fdinfo/{}", number)).value_or("");
  CallsDescriptor found{.blocks = (flags_in(info) & O_NONBLOCK) == 0};
  if (name.starts_with("pipe:")) found.kind = DescriptorKind::pipe_or_terminal;
  if (name.starts_with('/')) found.kind = kind_of_file(pid, link, name, info);
  if (name.starts_with("socket:")) found.socket = borrow(pidfd, number).value_or(Fd());
  if (found.socket) {
    const bool is_stream = option_of(found.socket.get(), SO_TYPE) == SOCK_STREAM;
    found.kind = is_stream ? DescriptorKind::stream_socket : DescriptorKind::message_socket;
  }
  return found;
}

}  // namespace ferry::image
