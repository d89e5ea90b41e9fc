// Preloaded into the program: the calls that name a process beyond the rank's pid namespace.
#include "image/guest/process_calls.h"

#include <sys/mman.h>

#include <csignal>
#include <cstring>
#include <string>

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

// "PID" or "PID/FILE", if the rank's own namespace has no such process.
std::optional<ProcessPath> parse_other_process(const char* path) {
  pid_t pid = 0;
  const char* const rest = std::from_chars(path, path + std::strlen(path), pid).ptr;
  if (pid <= 0 || (*rest != '\0' && *rest != '/') || !is_beyond_range(pid)) return std::nullopt;
  if (syscall(SYS_kill, pid, 0) == 0 || errno != ESRCH) return std::nullopt;
  return ProcessPath{pid, *rest == '/' ? rest + 1 : rest};
}

// `directory` may be /proc, or what copy_into_memory() has given for /proc/PID.
std::optional<ProcessPath> parse_entry_of(int directory, const char* name) {
  constexpr std::string_view prefix = "/memfd:proc/";
  std::array<char, 48> link{};
  std::array<char, 48> target{};
  fmt::format_to(link.data(), "/proc/thread-self/fd/{}", directory);
  syscall(SYS_readlink, link.data(), target.data(), target.size() - 1);
  if (std::string_view(target.data()) == "/proc") return parse_other_process(name);
  if (!std::string_view(target.data()).starts_with(prefix)) return std::nullopt;
  pid_t pid = 0;
  const char* const rest = std::from_chars(&target[prefix.size()], &target.back(), pid).ptr;
  return *rest == ' ' ? std::optional(ProcessPath{pid, name}) : std::nullopt;
}

// After either error the kernel has read the path, so its address is good.
std::optional<ProcessPath> parse_missing_path(int directory, const char* path) {
  constexpr std::string_view prefix = "/proc/";
  const int error = errno;
  if ((error != ENOENT && error != ENOTDIR) || path == nullptr) return std::nullopt;
  const KeptErrno kept;
  if (std::string_view(path).starts_with(prefix)) return parse_other_process(path + prefix.size());
  const bool may_be_entry = error == ENOTDIR ? *path != '/' : *path > '0' && *path <= '9';
  return directory >= 0 && may_be_entry ? parse_entry_of(directory, path) : std::nullopt;
}

using ProcessFile = std::array<char, keeper::process_file_bytes_max>;

// The size, or a negated errno.
long read_process(const ProcessPath& path, std::span<char> text) {
  const KeptErrno kept;
  return ask_about_process({OwnerCall::read_process, static_cast<std::uint32_t>(path.pid)},
                           path.file, text);
}

// The line of a status has the real id, and then the effective one.
unsigned effective_id(std::string_view status, std::string_view label) {
  unsigned id = 0;
  if (const std::size_t tab = status.find('\t', status.find(label) + label.size());
      tab != status.npos)
    std::from_chars(status.data() + tab + 1, status.data() + status.size(), id);
  return id;
}

// These two are not inlined, so that only these rare calls need the room on the stack.
[[gnu::noinline]] std::optional<ProcessOwner> read_owner(pid_t pid) {
  ProcessFile text{};
  const long size = read_process({pid, "status"}, text);
  if (size < 0) return std::nullopt;
  const std::string_view status(text.data(), size);
  return ProcessOwner{effective_id(status, "\nUid:\t"), effective_id(status, "\nGid:\t")};
}

[[gnu::noinline]] int copy_into_memory(const ProcessPath& path, int flags) {
  ProcessFile text{};
  const long size = !path.file.empty() ? read_process(path, text) : read_owner(path.pid) ? 0 : -1;
  if (size < 0) return errno = size == -EACCES ? EACCES : ENOENT, -1;
  std::array<char, 32> name{};
  fmt::format_to(name.data(), "proc/{}{}", path.pid, path.file.empty() ? "" : "/file");
  const int copy = memfd_create(name.data(), (flags & O_CLOEXEC) != 0 ? MFD_CLOEXEC : 0);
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

std::optional<ProcessOwner> owner_of_other_process(const char* path, int directory) {
  const std::optional<ProcessPath> parsed = parse_missing_path(directory, path);
  return parsed && parsed->file.empty() ? read_owner(parsed->pid) : std::nullopt;
}

int open_file_of_other_process(const char* path, int flags, int directory) {
  const std::optional<ProcessPath> parsed = parse_missing_path(directory, path);
  return parsed && (flags & O_ACCMODE) == O_RDONLY ? copy_into_memory(*parsed, flags) : -1;
}

void forbid_entry_of_other_process(const char* path) {
  const std::optional<ProcessPath> parsed = parse_missing_path(AT_FDCWD, path);
  if (parsed && read_owner(parsed->pid)) errno = EACCES;
}

// If its parent's pid means one of the rank's processes here, it would pass for that one's child.
std::vector<pid_t> list_other_processes(int proc) {
  const KeptErrno kept;
  const auto is_own = [proc](pid_t pid) {
    return syscall(SYS_faccessat, proc, std::to_string(pid).c_str(), F_OK) == 0;
  };
  std::vector<pid_t> pids;
  std::vector<keeper::ListedProcess> listed(keeper::listed_processes_max);
  const std::span room(reinterpret_cast<char*>(listed.data()), std::span(listed).size_bytes());
  for (std::uint32_t after = 0;; after = listed.back().pid) {
    const long count = ask_about_process({OwnerCall::list_processes, after}, {}, room);
    for (const auto [pid, parent] : std::span(listed).first(std::max(count, 0L))) {
      if (!is_own(pid) && is_beyond_range(pid) &&
          (parent <= keeper::shown_parent || !is_own(parent)))
        pids.push_back(pid);
    }
    if (count < std::ssize(listed)) return pids;
  }
}

}  // namespace ferry::image

#pragma GCC visibility push(default)

int kill(pid_t pid, int number) noexcept {
  const int before = errno;
  // Only a filter that a static program has left gives EINTR. See keeper/call_filter.h.
  if (TEMP_FAILURE_RETRY(FERRY_NEXT(kill)(pid, number)) == 0) return errno = before, 0;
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
