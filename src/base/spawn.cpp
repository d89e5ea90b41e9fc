#include "base/spawn.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/bytes.h"
#include "base/core_dumps.h"

// The C library's clone, by the name that no sanitizer wraps.
extern "C" int start_child(int (*run)(void*), void* stack, int flags, void* argument,
                           ...) __asm__("__clone");

// Until its exec the child shares this process's memory, and so calls nothing that a sanitizer
// sees.
#define FERRY_IN_CHILD __attribute__((no_sanitize("address", "thread", "undefined")))

namespace ferry {
namespace {

constexpr std::size_t stack_bytes_min = 64 * kibibyte;
constexpr int exit_not_started = 127;

struct Child {
  char* const* arguments;
  char* const* environment;
  const int* descriptors;
  int descriptor_count;
  std::uint64_t blocked_signals;
  rlimit core_limit;
  int error_number = 0;
};

FERRY_IN_CHILD void exit_without_core(int /*signal_number*/) {
  syscall(SYS_exit_group, exit_not_started);
}

// A core of the child would hold its parent's keys. The exec makes each handler the default action.
FERRY_IN_CHILD void reset_signals() {
  constexpr std::uint64_t has_restorer = 0x0400'0000;
  struct KernelAction {
    void (*handler)(int);
    std::uint64_t flags;
    void (*restorer)(int);
    std::uint64_t mask;
  };
  for (int number = 1; number < NSIG; ++number) {
    const bool is_harmless =
        number == SIGCHLD || number == SIGCONT || number == SIGURG || number == SIGWINCH;
    const KernelAction action{is_harmless ? SIG_DFL : exit_without_core, has_restorer,
                              exit_without_core, UINT64_MAX};
    syscall(SYS_rt_sigaction, number, &action, nullptr, sizeof action.mask);
  }
}

FERRY_IN_CHILD bool place_descriptors(const Child& child) {
  for (int number = 0; number < child.descriptor_count; ++number) {
    if (syscall(SYS_dup2, child.descriptors[number], number) < 0) return false;
    syscall(SYS_fcntl, number, F_SETFD, 0);  // it may have had this number already
  }
  closefrom(child.descriptor_count);
  return true;
}

FERRY_IN_CHILD int run_child(void* argument) {
  Child& child = *static_cast<Child*>(argument);
  reset_signals();
  if (syscall(SYS_setsid) >= 0 && place_descriptors(child)) {
    syscall(SYS_setrlimit, RLIMIT_CORE, &child.core_limit);
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &child.blocked_signals, nullptr,
            sizeof child.blocked_signals);
    execvpe(child.arguments[0], child.arguments, child.environment);
  }
  child.error_number = errno;
  return exit_not_started;
}

// As posix_spawnp does, which cannot give the child a limit of its own.
pid_t start(Child& child, std::size_t argument_count) {
  Bytes stack(stack_bytes_min + 2 * argument_count * sizeof(char*));
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t pid =
      start_child(run_child, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | SIGCHLD, &child);
  if (pid < 0) child.error_number = errno;
  if (pid > 0 && child.error_number != 0) waitpid(pid, nullptr, 0);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return pid;
}

}  // namespace

Result<pid_t> spawn(const Spawning& spawning) {
  const std::vector<char*> arguments = pointers_to(spawning.arguments);
  const std::vector<char*> environment =
      spawning.environment ? pointers_to(*spawning.environment) : std::vector<char*>();
  Child child{arguments.data(),
              spawning.environment ? environment.data() : environ,
              spawning.descriptors.data(),
              static_cast<int>(spawning.descriptors.size()),
              spawning.blocks_signals ? UINT64_MAX : 0,
              first_core_limit()};
  const pid_t pid = start(child, arguments.size());
  errno = child.error_number;
  if (errno == 0) return pid;
  Error error = fail_errno("cannot run {}", arguments[0]).value();
  if (child.error_number == EAGAIN) error.message += fmt::format("; {}", process_limit_advice);
  return tl::unexpected(std::move(error));
}

}  // namespace ferry
