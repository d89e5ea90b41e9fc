#include "image/replay/twin_supervisor.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <thread>

#include "base/catching.h"
#include "base/timeouts/image.h"
#include "image/borrow.h"
#include "image/proc.h"
#include "image/replay/twin_files.h"

namespace ferry::image {
namespace {

// A program that gets an error from one of these would usually stop.
constexpr std::array calls_that_seem_to_succeed = {
    // Files.
    SYS_fsync, SYS_fdatasync, SYS_sync_file_range, SYS_ftruncate, SYS_truncate, SYS_fallocate,
    SYS_fadvise64, SYS_flock, SYS_fcntl, SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_unlink,
    SYS_unlinkat, SYS_rename, SYS_renameat, SYS_renameat2, SYS_link, SYS_linkat, SYS_symlink,
    SYS_symlinkat, SYS_chmod, SYS_fchmod, SYS_fchmodat, SYS_utimensat, SYS_umask, SYS_epoll_ctl,
    // Memory, threads and timers.
    SYS_madvise, SYS_mlock, SYS_munlock, SYS_mbind, SYS_set_mempolicy, SYS_membarrier,
    SYS_sched_setaffinity, SYS_prctl, SYS_alarm, SYS_setitimer, SYS_timer_settime};

// The twin would read the file's old contents, or the call would create it.
Result<Fd> open_or_make_up(const std::string& path, std::uint64_t flags) {
  if ((flags & (O_TRUNC | O_EXCL)) != 0 || (flags & O_TMPFILE) == O_TMPFILE)
    return make_empty_file();
  Result<Fd> file = open_for_twin(path);
  return file || (flags & O_CREAT) == 0 ? std::move(file) : make_empty_file();
}

// The futex may lie in a page of a file, where a real waiter would take a wake-up from another
// process. So a wait ends early, as every caller must expect, and a wake-up reaches nobody.
std::int64_t skip_shared_futex_call(std::uint64_t operation, bool has_timeout) {
  const std::uint64_t command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAKE) return 0;
  if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) return -ENOSYS;
  std::this_thread::sleep_for(timeouts::twin_shared_futex_wait);
  return has_timeout ? -ETIMEDOUT : 0;
}

}  // namespace

TwinSupervisor::TwinSupervisor(Fd listener, Fd pidfd, RemoteMemory memory)
    : listener_(std::move(listener)), pidfd_(std::move(pidfd)), memory_(std::move(memory)) {}

std::shared_ptr<const TwinSupervisor> TwinSupervisor::start(Fd listener, Fd pidfd,
                                                            RemoteMemory memory) {
  const std::shared_ptr<TwinSupervisor> self(
      new TwinSupervisor(std::move(listener), std::move(pidfd), std::move(memory)));
  std::thread([self] {
    std::ignore = catching([&] { return self->serve(), Result<>(); });
  }).detach();
  return self;
}

void TwinSupervisor::serve() {
  std::array<pollfd, 2> events{{{listener_.get(), POLLIN}, {pidfd_.get(), POLLIN}}};
  while (events[1].revents == 0 && (events[0].revents & POLLHUP) == 0) {
    seccomp_notif call{};
    if (poll(events.data(), events.size(), -1) <= 0 || (events[0].revents & POLLIN) == 0) continue;
    if (ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;  // it was killed
    const std::int64_t result = answer(call);
    seccomp_notif_resp response{call.id, std::max<std::int64_t>(result, 0),
                                static_cast<std::int32_t>(std::min<std::int64_t>(result, 0))};
    ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &response);
  }
}

std::int64_t TwinSupervisor::answer(const seccomp_notif& call) {
  const auto& arguments = call.data.args;
  const auto first = static_cast<int>(arguments[0]);
  switch (call.data.nr) {
    case SYS_open:
      return open(call, AT_FDCWD, arguments[0], arguments[1]);
    case SYS_creat:
      return open(call, AT_FDCWD, arguments[0], O_TRUNC);
    case SYS_openat:
      return open(call, first, arguments[1], arguments[2]);
    case SYS_write:
      return skip_write(first, arguments[2]);
    case SYS_writev:
      return skip_write(first, bytes_in_vector(arguments[1], arguments[2]));
    case SYS_pwrite64:
      return skip_write(-1, arguments[2]);
    case SYS_pwritev:
      return skip_write(-1, bytes_in_vector(arguments[1], arguments[2]));
    case SYS_futex:
      return skip_shared_futex_call(arguments[1], arguments[3] != 0);
    case SYS_ioctl:
      return -ENOTTY;
    case SYS_clone3:
      return -ENOSYS;  // so that the C library uses clone, whose flags the filter sees
    case SYS_rt_sigqueueinfo:
      // The C library sends signal 0 at the end of an aio_write, and fails the write if that fails.
      if (static_cast<int>(arguments[1]) == 0) return 0;
      break;
    default:
      break;
  }
  if (std::ranges::count(calls_that_seem_to_succeed, call.data.nr) > 0) return 0;
  last_denied_call_ = call.data.nr;
  return -EPERM;
}

std::int64_t TwinSupervisor::open(const seccomp_notif& call, int directory, Address path,
                                  std::uint64_t flags) const {
  const std::string name = read_path(path);
  const std::string start = name.starts_with('/')   ? "root"
                            : directory == AT_FDCWD ? "cwd"
                                                    : fmt::format("fd/{}", directory);
  const Result<Fd> file = open_or_make_up(proc_path(memory_.pid(), start) + "/" + name, flags);
  if (!file) return -std::max(file.error().error_number, EPERM);
  seccomp_notif_addfd request{.id = call.id, .srcfd = static_cast<std::uint32_t>(file->get())};
  const int number = ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_ADDFD, &request);
  return number >= 0 ? number : -errno;
}

// The offset moves on, for a program that asks for it or reads on from there.
std::int64_t TwinSupervisor::skip_write(int descriptor, std::uint64_t bytes) const {
  const auto count = static_cast<std::int64_t>(std::min<std::uint64_t>(bytes, INT_MAX));
  if (const Result<Fd> file = borrow(pidfd_.get(), descriptor)) lseek(file->get(), count, SEEK_CUR);
  return count;
}

std::uint64_t TwinSupervisor::bytes_in_vector(Address vector, std::uint64_t count) const {
  std::vector<iovec> parts(std::min<std::uint64_t>(count, IOV_MAX));
  std::ignore = memory_.read(vector, std::as_writable_bytes(std::span(parts)));
  std::uint64_t bytes = 0;
  for (const iovec& part : parts) bytes += part.iov_len;
  return bytes;
}

// The path may end just before an unmapped page.
std::string TwinSupervisor::read_path(Address address) const {
  std::array<char, PATH_MAX + 1> text{};
  const MutableByteView room = std::as_writable_bytes(std::span(text)).first(PATH_MAX);
  const std::size_t in_first_page = page_bytes - address % page_bytes;
  if (memory_.read(address, room.first(in_first_page)))
    std::ignore = memory_.read(address + in_first_page, room.subspan(in_first_page));
  return text.data();
}

std::string TwinSupervisor::last_denied_call() const {
  if (last_denied_call_ < 0) return "";
  const std::unique_ptr<char, void (*)(void*)> name(
      seccomp_syscall_resolve_num_arch(SCMP_ARCH_NATIVE, last_denied_call_), std::free);
  return name ? name.get() : fmt::format("system call {}", last_denied_call_.load());
}

}  // namespace ferry::image
