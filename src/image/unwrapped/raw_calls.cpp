// Preloaded into the program: syscall(), and the C library's other thin ways into the kernel.
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>

#include "image/guest/affinity_calls.h"
#include "image/guest/before_child.h"
#include "image/guest/directory_calls.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/note_text.h"
#include "image/guest/notes.h"
#include "image/guest/owner_calls.h"
#include "image/guest/search_path.h"
#include "image/guest/stat_calls.h"
#include "image/guest/state.h"
#include "image/keeper/process_stat.h"
#include "image/keeper/static_programs.h"

// The linker's names for the bounds of this library's code.
[[gnu::visibility("hidden")]] extern const char own_code_start asm("__ehdr_start");
[[gnu::visibility("hidden")]] extern const char own_code_end asm("_etext");

namespace ferry::image {
namespace {

using Arguments = std::array<long, 6>;

// An allocator calls syscall() as it starts, and dlsym may allocate. So no call looks this up.
constinit std::atomic<decltype(&syscall)> next_syscall = nullptr;

[[gnu::constructor]] void find_next_syscall() {
  next_syscall = FERRY_NEXT(syscall);
}

long enter_kernel(long number, const Arguments& arguments) {
  const auto [first, second, third, fourth, fifth, sixth] = arguments;
  if (const auto next = next_syscall.load())
    return next(number, first, second, third, fourth, fifth, sixth);
  asm volatile("mov %4, %%r10\nmov %5, %%r8\nmov %6, %%r9\nsyscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(fourth), "r"(fifth), "r"(sixth)
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  constexpr long error_max = 4095;
  if (number >= 0 || number < -error_max) return number;
  errno = static_cast<int>(-number);
  return -1;
}

// A bad address must give the caller EFAULT, and no signal.
void before_exec_at(int directory, const char* name, char* const* environment) {
  const KeptErrno kept;
  if (syscall(SYS_faccessat, -1, name, F_OK) != 0 && errno == EFAULT) return;
  if (directory == AT_FDCWD || *name == '/') return before_exec(name, environment);
  Path path;
  path.append("/proc/self/fd/{}{}{}", directory, *name != '\0' ? "/" : "", name);
  before_exec(path.c_str(), environment);
}

long with_fresh_pages(long descriptor) {
  if (descriptor >= 0) drop_outdated_pages(static_cast<int>(descriptor));
  return descriptor;
}

template <class Status>
long describe(long number, const Arguments& arguments, Location file, int status_index) {
  auto* const status = reinterpret_cast<Status*>(arguments[status_index]);
  const FreshPath fresh(file.directory, file.name);
  for (;;) {
    const std::uint64_t moves = move_count();
    const long result = enter_kernel(number, arguments);
    if (result == 0 && status != status_of_wrapper) show_as_known(file, *status);
    if (move_count() == moves) return result;
  }
}

// Both kinds of getdents begin a record as dirent64 does.
long list(long number, const Arguments& arguments) {
  const auto directory = static_cast<int>(arguments[0]);
  note_raw_listing(directory);
  const long size = enter_kernel(number, arguments);
  for (long offset = 0; offset < size;)
    offset +=
        with_known_inode(directory, reinterpret_cast<dirent64*>(arguments[1] + offset))->d_reclen;
  return size;
}

// Puts the user's other groups into the result of a call, as the wrappers do.
struct Owners {
  long after_chown(long result, Location file, int user_index) const {
    return finish_chown(static_cast<int>(result), file, arguments[user_index],
                        arguments[user_index + 1]);
  }

  long after_getxattr(long result, Location file) const {
    return finish_getxattr(result, file, pointer<char>(1), pointer<void>(2), arguments[3]);
  }

  long after_setxattr(long result, Location file) const {
    return finish_setxattr(static_cast<int>(result), file, pointer<char>(1), pointer<void>(2),
                           arguments[3], static_cast<int>(arguments[4]));
  }

  template <class Target>
  Target* pointer(int index) const {
    return reinterpret_cast<Target*>(arguments[index]);
  }

  const Arguments& arguments;
};

bool follows_link(long number) {
  return number != SYS_lstat && number != SYS_lchown && number != SYS_lgetxattr &&
         number != SYS_lsetxattr;
}

Location location_at(const Arguments& arguments, int flags_index) {
  return {static_cast<int>(arguments[0]), reinterpret_cast<const char*>(arguments[1]),
          (arguments[flags_index] & AT_SYMLINK_NOFOLLOW) == 0};
}

// The first process is shown a thread's id for its parent, and pidfd_open takes none.
Arguments with_true_parent(long number, Arguments arguments) {
  const auto pid = static_cast<int>(arguments[0]);
  if (number == SYS_pidfd_open && pid == keeper::shown_parent && is_beyond_range(pid))
    arguments[0] = 1;
  return arguments;
}

long call_for_program(long number, const Arguments& arguments) {
  const auto text = [&](int index) { return reinterpret_cast<const char*>(arguments[index]); };
  const auto words = [&](int index) { return reinterpret_cast<char* const*>(arguments[index]); };
  const auto file = [&](int index) { return static_cast<int>(arguments[index]); };
  const auto path = [&](int index) { return FreshPath(text(index)); };
  const auto path_at = [&](int index) { return FreshPath(file(index), text(index + 1)); };
  const auto call = [&](const auto&... /*fresh*/) { return enter_kernel(number, arguments); };
  const Location named{AT_FDCWD, text(0), follows_link(number)};
  const auto named_at = [&](int flags_index) { return location_at(arguments, flags_index); };
  const Owners owners{arguments};
  // clang-format off
  switch (number) {
    case SYS_open: case SYS_creat:
      return with_fresh_pages(call(path(0)));
    case SYS_openat: case SYS_openat2:
      return with_fresh_pages(call(path_at(0)));
    case SYS_stat: case SYS_lstat:
      return describe<struct stat>(number, arguments, named, 1);
    case SYS_fstat:
      return describe<struct stat>(number, arguments, {file(0)}, 1);
    case SYS_newfstatat:
      return describe<struct stat>(number, arguments, named_at(3), 2);
    case SYS_statx:
      return describe<struct statx>(number, arguments, named_at(2), 4);
    case SYS_chown: case SYS_lchown:
      return owners.after_chown(call(path(0)), named, 1);
    case SYS_fchown:
      return owners.after_chown(call(), {file(0)}, 1);
    case SYS_fchownat:
      return owners.after_chown(call(path_at(0)), named_at(4), 2);
    case SYS_getxattr: case SYS_lgetxattr:
      return owners.after_getxattr(call(path(0)), named);
    case SYS_fgetxattr:
      return owners.after_getxattr(call(), {file(0)});
    case SYS_setxattr: case SYS_lsetxattr:
      return owners.after_setxattr(call(path(0)), named);
    case SYS_fsetxattr:
      return owners.after_setxattr(call(), {file(0)});
    case SYS_getgroups:
      return finish_getgroups(call(), file(0), owners.pointer<gid_t>(1));
    case SYS_statfs: case SYS_access: case SYS_readlink: case SYS_chdir: case SYS_mkdir:
    case SYS_mknod: case SYS_rmdir: case SYS_unlink: case SYS_truncate: case SYS_chmod:
    case SYS_utime: case SYS_utimes: case SYS_listxattr: case SYS_llistxattr:
    case SYS_removexattr: case SYS_lremovexattr:
      return call(path(0));
    case SYS_faccessat: case SYS_faccessat2: case SYS_readlinkat: case SYS_mkdirat:
    case SYS_mknodat: case SYS_unlinkat: case SYS_fchmodat: case SYS_futimesat:
    case SYS_utimensat: case SYS_name_to_handle_at:
      return call(path_at(0));
    case SYS_symlink: case SYS_inotify_add_watch:
      return call(path(1));
    case SYS_symlinkat:
      return call(path_at(1));
    case SYS_rename: case SYS_link:
      return call(path(0), path(1));
    case SYS_renameat: case SYS_renameat2: case SYS_linkat:
      return call(path_at(0), path_at(2));
    case SYS_getdents: case SYS_getdents64:
      return list(number, arguments);
    case SYS_execve:
      before_exec(text(0), words(2));
      return call();
    case SYS_execveat:
      before_exec_at(file(0), text(1), words(3));
      return call();
    default:
      return call();
  }
  // clang-format on
}

}  // namespace

void note_raw_listing(int directory) {
  const KeptErrno kept;
  if (struct statfs disk{};
      syscall(SYS_fstatfs, directory, &disk) != 0 || !is_local_file_system(disk.f_type))
    return;
  if (Path program; program.read_link("/proc/thread-self/exe"))
    keeper::note_raw_lister(program.c_str());
}

}  // namespace ferry::image

using namespace ferry::image;

#pragma GCC visibility push(default)

// This library's own calls come here too, and must go straight on.
[[gnu::noinline]] long syscall(long number, ...) noexcept {
  Arguments arguments{};
  va_list rest;
  va_start(rest, number);
  for (long& argument : arguments) argument = va_arg(rest, long);
  va_end(rest);
  const auto caller = reinterpret_cast<Address>(__builtin_return_address(0));
  const bool is_own = caller >= reinterpret_cast<Address>(&own_code_start) &&
                      caller < reinterpret_cast<Address>(&own_code_end);
  if (is_own) return enter_kernel(number, arguments);
  const long result = call_for_program(number, with_true_parent(number, arguments));
  if (number != SYS_sched_setaffinity) return result;
  return after_setaffinity(result, static_cast<pid_t>(arguments[0]), arguments[1],
                           reinterpret_cast<const cpu_set_t*>(arguments[2]));
}

int fexecve(int file, char* const* words, char* const* environment) noexcept {
  before_exec_at(file, "", environment);
  return FERRY_NEXT(fexecve)(file, words, environment);
}

// The C library has this only from 2.34 on.
extern "C" int execveat(int directory, const char* name, char* const* words,
                        char* const* environment, int flags) noexcept {
  before_exec_at(directory, name, environment);
  return static_cast<int>(syscall(SYS_execveat, directory, name, words, environment, flags));
}

#pragma GCC visibility pop
