#include "image/gate/rules.h"

#include <fcntl.h>
#include <linux/netlink.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>

#include "image/gate/paths.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {
namespace {

// clang-format off
constexpr auto calls_that_always_pass = std::to_array<std::uint64_t>({
    // Descriptors that the rank has, and new ones that lead nowhere else.
    SYS_read, SYS_write, SYS_pread64, SYS_pwrite64, SYS_readv, SYS_writev, SYS_preadv, SYS_pwritev,
    SYS_preadv2, SYS_pwritev2, SYS_lseek, SYS_close, SYS_fstat, SYS_fstatfs, SYS_fsync, SYS_fdatasync,
    SYS_ftruncate, SYS_fallocate, SYS_sync_file_range, SYS_fadvise64, SYS_readahead, SYS_sendfile,
    SYS_splice, SYS_copy_file_range, SYS_dup, SYS_dup2, SYS_dup3, SYS_pipe, SYS_pipe2, SYS_eventfd2,
    SYS_memfd_create, SYS_recvfrom, SYS_recvmsg, SYS_shutdown, SYS_getsockopt, SYS_setsockopt,
    SYS_getsockname, SYS_getpeername, SYS_socketpair,
    // Waiting.
    SYS_poll, SYS_ppoll, SYS_select, SYS_pselect6, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_wait,
    SYS_epoll_pwait, SYS_epoll_pwait2, SYS_futex, SYS_nanosleep, SYS_clock_nanosleep, SYS_pause,
    SYS_sched_yield, SYS_wait4, SYS_waitid, SYS_restart_syscall,
    // Its own memory.
    SYS_brk, SYS_munmap, SYS_mprotect, SYS_mremap, SYS_madvise, SYS_msync, SYS_mincore, SYS_mlock,
    SYS_munlock, SYS_mbind, SYS_get_mempolicy, SYS_set_mempolicy, SYS_membarrier,
    // Its own signals and timers.
    SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending, SYS_rt_sigsuspend, SYS_rt_sigtimedwait,
    SYS_sigaltstack, SYS_tgkill, SYS_alarm, SYS_setitimer, SYS_getitimer, SYS_timer_settime,
    SYS_timer_gettime, SYS_timerfd_settime, SYS_timerfd_gettime,
    // Questions about itself and its host.
    SYS_clock_gettime, SYS_clock_getres, SYS_gettimeofday, SYS_time, SYS_times, SYS_getrusage,
    SYS_getpid, SYS_gettid, SYS_getppid, SYS_getpgrp, SYS_getuid, SYS_geteuid, SYS_getgid,
    SYS_getegid, SYS_getgroups, SYS_getcwd, SYS_getcpu, SYS_getrlimit, SYS_getrandom, SYS_uname,
    SYS_sysinfo, SYS_umask, SYS_sched_getaffinity, SYS_sched_setaffinity, SYS_sched_getscheduler,
    SYS_sched_getparam, SYS_getpriority,
    // A thread that has just been started has yet to make these.
    SYS_rseq, SYS_set_robust_list});

// These need no more than a descriptor for reading, which several ranks may have.
constexpr auto calls_on_shared_descriptors = std::to_array<std::uint64_t>({
    SYS_getdents, SYS_getdents64, SYS_fchdir, SYS_fchmod, SYS_fchown, SYS_fgetxattr, SYS_fsetxattr,
    SYS_flistxattr, SYS_fremovexattr});

constexpr auto lock_commands = std::to_array<int>({
    F_GETLK, F_SETLK, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW});
constexpr auto plain_commands = std::to_array<int>({
    F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_GETSIG, F_SETSIG, F_ADD_SEALS,
    F_GET_SEALS, F_GETPIPE_SZ});
constexpr auto plain_requests = std::to_array<std::uint32_t>({
    TCGETS, TIOCGWINSZ, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX, TIOCOUTQ});

constexpr auto calls_that_save_state = std::to_array<std::uint64_t>({
    SYS_open, SYS_openat, SYS_creat, SYS_mkdir, SYS_mkdirat, SYS_stat, SYS_lstat, SYS_newfstatat,
    SYS_statx, SYS_statfs, SYS_access, SYS_faccessat, SYS_faccessat2, SYS_readlink, SYS_readlinkat,
    SYS_getdents64, SYS_fchmod, SYS_fcntl, SYS_flock, SYS_ioctl, SYS_exit, SYS_exit_group});
// clang-format on

template <class T>
T load_from(int thread, Address address) {
  return RemoteMemory::open(thread)
      .and_then([&](const RemoteMemory& memory) { return memory.load<T>(address); })
      .value_or(T{});
}

// An RDMA library asks the kernel for its devices by netlink.
bool is_to_peer_or_kernel(int thread, Address address) {
  return address == 0 || load_from<sa_family_t>(thread, address) == AF_NETLINK;
}

bool is_device_or_memfd(const std::string& name) {
  return name.starts_with("/memfd:") || name.starts_with("/dev/infiniband/");
}

}  // namespace

bool may_pass_eased_gate(const SystemCall& call) {
  return std::ranges::count(calls_that_save_state, call.number) > 0;
}

bool may_pass_gate(const SystemCall& call, const GatePlaces& places) {
  const auto& [thread, number, arguments] = call;
  if (std::ranges::count(calls_that_always_pass, number) > 0) return true;
  const auto place = [&] { return place_at(name_of_descriptor(call, 0), places); };
  if (std::ranges::count(calls_on_shared_descriptors, number) > 0) return place().shares_files;
  const auto command = static_cast<std::uint32_t>(arguments[1]);
  switch (number) {
    case SYS_flock:
      return place().shares_locks;
    case SYS_fcntl:
      return std::ranges::count(plain_commands, command) > 0 ||
             (std::ranges::count(lock_commands, command) > 0 && place().shares_locks);
    case SYS_ioctl:
      return std::ranges::count(plain_requests, command) > 0 ||
             is_device_or_memfd(name_of_descriptor(call, 0)) || place().shares_files;
    case SYS_mmap:
      return (arguments[3] & MAP_ANONYMOUS) != 0 || (arguments[3] & MAP_TYPE) == MAP_PRIVATE ||
             is_device_or_memfd(name_of_descriptor(call, 4)) ||
             is_ranks_own(name_of_descriptor(call, 4));
    case SYS_socket:  // any other would keep the rank from moving while it is held at its next call
      return static_cast<int>(arguments[0]) == AF_NETLINK &&
             static_cast<int>(arguments[2]) == NETLINK_RDMA;
    case SYS_bind:
      return is_to_peer_or_kernel(thread, arguments[1]);
    case SYS_sendto:
      return is_to_peer_or_kernel(thread, arguments[4]);
    case SYS_sendmsg:
      return is_to_peer_or_kernel(thread, load_from<Address>(thread, arguments[1]));
    case SYS_rt_sigaction:  // see call_gate.cpp
      return static_cast<int>(arguments[0]) != SIGSYS || arguments[1] == 0;
    case SYS_prlimit64:
      return arguments[2] == 0;
    default:
      return names_only_shared_paths(call, places);
  }
}

}  // namespace ferry::image
