#include "base/blocked_call.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <csignal>
#include <filesystem>
#include <sstream>

#include "base/fd.h"

namespace ferry {
namespace {

// What these wait for has a deadline of its own.
constexpr std::array waits = {SYS_futex,    SYS_nanosleep, SYS_clock_nanosleep, SYS_restart_syscall,
                              SYS_poll,     SYS_ppoll,     SYS_wait4,           SYS_waitid,
                              SYS_recvfrom, SYS_sendto};

// Other calls, such as fsync, may rightly take long, and get on each time that the thread wakes.
// These also wake while they get nowhere: to try a server again, or to see whether pages are clean.
constexpr std::array short_calls = {SYS_read,    SYS_pread64, SYS_write,      SYS_pwrite64,
                                    SYS_openat,  SYS_fstat,   SYS_newfstatat, SYS_statx,
                                    SYS_fstatfs, SYS_statfs,  SYS_access,     SYS_getdents64};

constexpr std::array calls_with_path = {
    SYS_open,  SYS_stat,      SYS_lstat,     SYS_access,    SYS_statfs,    SYS_readlink,
    SYS_mkdir, SYS_rmdir,     SYS_unlink,    SYS_rename,    SYS_link,      SYS_chmod,
    SYS_chown, SYS_lchown,    SYS_truncate,  SYS_getxattr,  SYS_lgetxattr, SYS_setxattr,
    SYS_chdir, SYS_lsetxattr, SYS_listxattr, SYS_llistxattr};

constexpr std::array calls_with_directory_and_path = {
    SYS_openat,     SYS_openat2,          SYS_newfstatat, SYS_statx,      SYS_faccessat,
    SYS_faccessat2, SYS_mkdirat,          SYS_mknodat,    SYS_unlinkat,   SYS_renameat,
    SYS_renameat2,  SYS_linkat,           SYS_fchmodat,   SYS_readlinkat, SYS_fchownat,
    SYS_utimensat,  SYS_name_to_handle_at};

struct Call : SystemCall {
  bool is_among(const auto& numbers) const { return std::ranges::count(numbers, number) > 0; }
  int descriptor() const { return static_cast<int>(arguments[number == SYS_mmap ? 4 : 0]); }
};

std::string read_about(int thread, std::string_view name) {
  return read_file(fmt::format("/proc/{0}/task/{0}/{1}", thread, name)).value_or("");
}

std::string line_with(const std::string& text, std::string_view label) {
  const std::size_t start = text.find(label);
  return start == text.npos ? "" : text.substr(start, text.find('\n', start + 1) - start);
}

Call parse_call(const std::string& line) {
  Call call;
  std::istringstream words(line);
  if (!(words >> call.number)) return {};
  for (std::uint64_t& argument : call.arguments) words >> std::hex >> argument;
  return call;
}

// The call may have returned, and its text may be gone. Another process's memory is left alone,
// since reading it can wait for a page fault there.
std::string text_at(int thread, std::uint64_t address) {
  if (tgkill(getpid(), thread, 0) != 0) return "";
  std::array<char, PATH_MAX + 1> text{};
  const iovec to{text.data(), PATH_MAX};
  const iovec from{std::bit_cast<void*>(address), PATH_MAX};
  process_vm_readv(getpid(), &to, 1, &from, 1, 0);
  return text.data();
}

// Turns /proc/PID/root/a, /proc/PID/cwd/a and /proc/PID/fd/N/a into the names that users know.
std::string without_proc(const std::string& path) {
  if (!path.starts_with("/proc/")) return path;
  for (std::size_t end = 0; end != path.npos;) {
    const std::string_view directory(path.data(), end);
    end = path.find('/', end + 1);
    const std::string link = path.substr(0, end);
    if (!link.ends_with("/root") && !link.ends_with("/cwd") && !directory.ends_with("/fd"))
      continue;
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(link, error);
    if (error) break;
    const std::string rest = path.substr(link.size());
    return target == "/" && !rest.empty() ? rest : target + rest;
  }
  return path;
}

std::string path_of(int thread, const Call& call) {
  if (call.is_among(calls_with_path)) return without_proc(text_at(thread, call.arguments[0]));
  const std::string name =
      call.is_among(calls_with_directory_and_path) ? text_at(thread, call.arguments[1]) : "";
  if (name.starts_with('/') || call.descriptor() == AT_FDCWD) return without_proc(name);
  if (call.number < 0 || call.number == SYS_close || call.descriptor() < 0) return "";
  std::error_code error;
  const std::string file = std::filesystem::read_symlink(
      fmt::format("/proc/{}/fd/{}", thread, call.descriptor()), error);
  if (!file.starts_with('/')) return "";
  return without_proc(name.empty() ? file : file + "/" + name);
}

}  // namespace

SystemCall find_system_call(int thread) {
  return parse_call(read_about(thread, "syscall"));
}

std::optional<BlockedCall> find_blocked_call(int thread) {
  const std::string status = read_about(thread, "status");
  const bool is_uninterruptible = status.find("\nState:\tD") != status.npos;
  if (!is_uninterruptible && status.find("\nState:\tS") == status.npos) return std::nullopt;
  const std::string line = read_about(thread, "syscall");  // empty if it may not be traced
  const Call call = parse_call(line);
  // The child of a vfork is watched in its parent's place.
  if (line.starts_with("running") || call.number == SYS_vfork ||
      (!is_uninterruptible && (line.empty() || call.is_among(waits))))
    return std::nullopt;
  const std::string path = path_of(thread, call);
  const std::string progress =
      call.is_among(short_calls)
          ? line_with(read_about(thread, fmt::format("fdinfo/{}", call.descriptor())), "pos:")
          : line_with(status, "\nvoluntary_ctxt_switches:");
  return BlockedCall{line + path + progress, path,
                     is_uninterruptible || call.is_among(calls_with_path) ||
                         call.is_among(calls_with_directory_and_path) ||
                         (call.is_among(short_calls) && !path.empty())};
}

}  // namespace ferry
