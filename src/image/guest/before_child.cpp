#include "image/guest/before_child.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>

#include "base/fork_gate.h"
#include "base/kernel_time.h"
#include "base/timeouts/image.h"
#include "image/guest/kept_errno.h"
#include "image/guest/state.h"
#include "image/keeper/pid_range.h"

namespace ferry::image {
namespace {

using Line = std::array<char, 80>;

Line target_of(const char* link) {
  Line text{};
  syscall(SYS_readlink, link, text.data(), text.size() - 1);
  return text;
}

// Zero if it cannot be read.
std::int32_t last_pid() {
  Line text{};
  const long file = syscall(SYS_openat, AT_FDCWD, keeper::last_pid_path, O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  syscall(SYS_read, file, text.data(), text.size() - 1);
  syscall(SYS_close, file);
  return std::atoi(text.data());
}

// The range does not hold for a pid namespace that the program has made.
bool is_true_of_range(const auto& test) {
  Line text = target_of(keeper::pid_range_path);
  char* rest = text.data();
  const auto next = [&] { return static_cast<std::int32_t>(std::strtol(rest, &rest, 10)); };
  const keeper::PidRange range{next(), next(), next()};
  return range.count > 0 && test(range) &&
         std::strcmp(rest + 1, target_of("/proc/self/ns/pid").data()) == 0;
}

bool has_reached_reserve(const keeper::PidRange& range) {
  const std::int32_t last = last_pid();
  return last > 0 && !range.is_before_reserve(last + 1);
}

bool write_to_keeper(char request) {
  const long pipe =
      syscall(SYS_openat, AT_FDCWD, keeper::pid_request_path, O_WRONLY | O_NONBLOCK | O_CLOEXEC);
  if (pipe < 0) return false;
  syscall(SYS_write, pipe, &request, 1);
  syscall(SYS_close, pipe);
  return true;
}

}  // namespace

void wait_at_gate() {
  const KeptErrno kept;
  syscall(SYS_fchdir, -1);
}

// Within fork() the thread has every lock of malloc, without which the rank cannot flush. So a gate
// must hold it before that.
void before_child() {
  fork_gate::pass();
  before_new_pid();
  wait_at_gate();
}

// A move between the two looks would show two namespaces.
bool is_beyond_range(int pid) {
  const KeptErrno kept;
  for (;;) {
    const std::uint64_t moves = move_count();
    const bool is_beyond =
        is_true_of_range([&](const keeper::PidRange& range) { return !range.contains(pid); });
    if (moves == move_count()) return is_beyond;
  }
}

void check_child(int pid) {
  const KeptErrno kept;
  if (is_beyond_range(pid)) write_to_keeper(keeper::process_beyond_range);
}

void before_new_pid() {
  const KeptErrno kept;
  constexpr int looks_max = timeouts::pid_counter_reset / timeouts::fork_gate_poll_interval;
  for (int look = 0; look < looks_max && is_true_of_range(has_reached_reserve); ++look) {
    // The pipe is opened only if need be, since a rank cannot move while it has that open.
    if (kill(1, SIGCHLD) != 0 && !write_to_keeper(0)) return;
    // Unlike the C library's sleep, this is no cancellation point.
    const timespec pause = to_timespec(timeouts::fork_gate_poll_interval);
    syscall(SYS_nanosleep, &pause, nullptr);
  }
}

}  // namespace ferry::image
