#include "image/keeper/probe_target.h"

#include <linux/capability.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>

namespace ferry::image::keeper {
namespace {

std::atomic_flag has_started;

// Capabilities belong to a thread, so the keeper's main thread keeps its own.
[[noreturn]] int sleep_without_capabilities(void*) {
  const __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  const std::array<__user_cap_data_struct, 2> none{};
  syscall(SYS_capset, &header, none.data());
  has_started.test_and_set();
  has_started.notify_one();
  for (;;) syscall(SYS_pause);
}

}  // namespace

// Not a pthread: the keeper forks with raw system calls, of which the C library knows nothing.
Result<> start_probe_target() {
  alignas(16) static std::array<char, 16384> stack;
  const int id = clone(sleep_without_capabilities, stack.data() + stack.size(),
                       CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, nullptr);
  if (id < 0) return fail_errno("cannot start the keeper's second thread");
  if (id != probe_target_id)
    return fail("the keeper's second thread has id {}, not {}", id, probe_target_id);
  has_started.wait(false);
  return {};
}

}  // namespace ferry::image::keeper
