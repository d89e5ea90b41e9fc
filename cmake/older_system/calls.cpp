// Functions of newer C libraries. They are weak and visible, since libferry.so exports wrappers of
// some.
#include <dirent.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#define FERRY_ADDED [[gnu::weak, gnu::visibility("default")]]

FERRY_ADDED pid_t gettid() noexcept {
  return syscall(SYS_gettid);
}

FERRY_ADDED int tgkill(pid_t process, pid_t thread, int number) {
  return syscall(SYS_tgkill, process, thread, number);
}

FERRY_ADDED pid_t _Fork() noexcept {
  return syscall(SYS_clone, SIGCHLD, 0L, 0L, 0L, 0L);
}

FERRY_ADDED int close_range(unsigned first, unsigned last, int flags) noexcept {
  return syscall(SYS_close_range, first, last, flags);
}

// Linux has close_range from 5.9.
FERRY_ADDED void closefrom(int first) noexcept {
  rlimit limit{};
  if (close_range(first, ~0U, 0) == 0 || getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  for (rlim_t number = first; number < limit.rlim_max; ++number) syscall(SYS_close, number);
}

FERRY_ADDED ssize_t getdents64(int directory, void* buffer, size_t capacity) noexcept {
  return syscall(SYS_getdents64, directory, buffer, capacity);
}

FERRY_ADDED int open_tree(int directory, const char* path, unsigned flags) noexcept {
  return syscall(SYS_open_tree, directory, path, flags);
}

FERRY_ADDED int move_mount(int from_directory, const char* from, int to_directory, const char* to,
                           unsigned flags) noexcept {
  return syscall(SYS_move_mount, from_directory, from, to_directory, to, flags);
}

FERRY_ADDED int mount_setattr(int directory, const char* path, unsigned flags,
                              mount_attr* attributes, size_t size) noexcept {
  return syscall(SYS_mount_setattr, directory, path, flags, attributes, size);
}

FERRY_ADDED const char* sigabbrev_np(int number) noexcept {
  static constexpr std::array names{
      "HUP",  "INT",  "QUIT", "ILL",    "TRAP",   "ABRT",  "BUS",  "FPE",  "KILL", "USR1", "SEGV",
      "USR2", "PIPE", "ALRM", "TERM",   "STKFLT", "CHLD",  "CONT", "STOP", "TSTP", "TTIN", "TTOU",
      "URG",  "XCPU", "XFSZ", "VTALRM", "PROF",   "WINCH", "POLL", "PWR",  "SYS"};
  return number >= 1 && number <= std::ssize(names) ? names[number - 1] : nullptr;
}

#if !__GLIBC_PREREQ(2, 32)
// For the archive's libgpg-error, which was compiled for a newer C library. Zero is always safe.
[[gnu::visibility("hidden")]] char __libc_single_threaded = 0;
#endif
