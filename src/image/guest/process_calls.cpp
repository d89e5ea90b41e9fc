// Preloaded into the program: the calls that name a process beyond the rank's pid namespace.
#include "image/guest/process_calls.h"

#include <sys/mman.h>

#include <csignal>

#include "image/guest/before_child.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/owner_calls.h"
#include "image/keeper/process_stat.h"

namespace ferry::image {
namespace {

using keeper::OwnerCall;

// A result or a negated errno. A process that has become another user's may not ask.
long signal_other_process(pid_t pid, int number) {
  const KeptErrno kept;
  if (pid <= 0 || !is_beyond_range(pid)) return -ESRCH;
  const long reply =
      ask_about_process({OwnerCall::send_signal, static_cast<std::uint32_t>(pid), number});
  return reply == -EACCES ? -ESRCH : reply;
}

struct ProcessPath {
  pid_t pid = 0;
  std::string_view file;
};

// After ENOENT the kernel has read the path, so its address is good.
std::optional<ProcessPath> parse_missing_path(const char* path) {
  constexpr std::string_view prefix = "/proc/";
  if (errno != ENOENT || path == nullptr) return std::nullopt;
  const std::string_view text = path;
  if (!text.starts_with(prefix)) return std::nullopt;
  pid_t pid = 0;
  const char* const rest = std::from_chars(path + prefix.size(), path + text.size(), pid).ptr;
  if (pid <= 0 || (*rest != '\0' && *rest != '/') || !is_beyond_range(pid)) return std::nullopt;
  const KeptErrno kept;
  if (syscall(SYS_kill, pid, 0) == 0 || errno != ESRCH) return std::nullopt;
  return ProcessPath{pid, *rest == '/' ? rest + 1 : rest};
}

// Not inlined, so that only this rare call needs the room on the stack.
[[gnu::noinline]] int copy_into_memory(const ProcessPath& path, int flags) {
  std::array<char, keeper::process_file_bytes_max> text{};
  const long size = ask_about_process(
      {OwnerCall::read_process, static_cast<std::uint32_t>(path.pid)}, path.file, text);
  if (size < 0) return -1;
  const int copy = memfd_create("proc", (flags & O_CLOEXEC) != 0 ? MFD_CLOEXEC : 0);
  if (copy < 0 || syscall(SYS_pwrite64, copy, text.data(), size, 0L) == size) return copy;
  syscall(SYS_close, copy);
  return -1;
}

// It is read once, since a program may forbid itself other calls than getppid.
bool is_first_process() {
  static constinit std::atomic<pid_t> first = -1;
  const KeptErrno kept;
  if (first < 0) first = keeper::read_first_pid();
  return first == getpid();
}

[[gnu::constructor]] void find_first_process() {
  std::ignore = getppid();
}

}  // namespace

bool is_directory_of_other_process(const char* path) {
  const std::optional<ProcessPath> parsed = parse_missing_path(path);
  if (!parsed || !parsed->file.empty()) return false;
  const long reply = signal_other_process(parsed->pid, 0);
  return reply == 0 || reply == -EPERM;
}

int open_file_of_other_process(const char* path, int flags) {
  const std::optional<ProcessPath> parsed = parse_missing_path(path);
  const KeptErrno kept;
  return parsed && (flags & O_ACCMODE) == O_RDONLY ? copy_into_memory(*parsed, flags) : -1;
}

}  // namespace ferry::image

#pragma GCC visibility push(default)

int kill(pid_t pid, int number) noexcept {
  const int before = errno;
  if (FERRY_NEXT(kill)(pid, number) == 0) return 0;
  if (errno != ESRCH) return -1;
  const long reply = ferry::image::signal_other_process(pid, number);
  errno = reply == 0 ? before : static_cast<int>(-reply);
  return reply == 0 ? 0 : -1;
}

pid_t getppid() noexcept {
  const pid_t parent = FERRY_NEXT(getppid)();
  return parent == 1 && ferry::image::is_first_process() ? ferry::image::keeper::shown_parent
                                                         : parent;
}

#pragma GCC visibility pop
