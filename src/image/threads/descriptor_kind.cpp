#include "image/threads/descriptor_kind.h"

#include <fcntl.h>
#include <linux/major.h>
#include <sys/resource.h>
#include <sys/stat.h>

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

// To close a duplicate of a file could write that file out.
DescriptorKind kind_of_file(int pid, const std::string& link) {
  struct statx status{};
  statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE, &status);
  if (S_ISFIFO(status.stx_mode)) return DescriptorKind::pipe_or_terminal;
  if (S_ISCHR(status.stx_mode)) return kind_of_device(status.stx_rdev_major, status.stx_rdev_minor);
  rlimit limit{};
  prlimit(pid, RLIMIT_FSIZE, nullptr, &limit);
  const bool may_grow = S_ISREG(status.stx_mode) && status.stx_size < limit.rlim_cur;
  return may_grow ? DescriptorKind::regular_file : DescriptorKind::other;
}

}  // namespace

CallsDescriptor look_at_descriptor(int pid, int pidfd, int number) {
  const std::string link = proc_path(pid, fmt::format("fd/{}", number));
  const std::string name = read_link(link).value_or("");
  const std::string info = read_proc(pid, fmt::format("fdinfo/{}", number)).value_or("");
  CallsDescriptor found{.blocks =
                            (leading_number(value_after(info, "flags"), 8) & O_NONBLOCK) == 0};
  if (name.starts_with("pipe:")) found.kind = DescriptorKind::pipe_or_terminal;
  if (name.starts_with('/')) found.kind = kind_of_file(pid, link);
  if (name.starts_with("socket:")) found.socket = borrow(pidfd, number).value_or(Fd());
  if (found.socket) {
    const bool is_stream = option_of(found.socket.get(), SO_TYPE) == SOCK_STREAM;
    found.kind = is_stream ? DescriptorKind::stream_socket : DescriptorKind::message_socket;
  }
  return found;
}

}  // namespace ferry::image
