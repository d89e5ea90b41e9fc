// What a thread is blocked in, as /proc shows it. Looking never waits for a file system.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

namespace ferry {

struct SystemCall {
  long number = -1;  // stays so for a page fault, and for a thread that runs
  std::array<std::uint64_t, 6> arguments{};
};
SystemCall find_system_call(int thread);

struct BlockedCall {
  std::string fingerprint;  // changes when the call returns, or if a long one gets on
  std::string path;         // empty if the call does not show it
  bool is_on_file = false;  // and not on a pipe, a socket or a signal, as an idle thread may be
};

// Nothing if the thread runs, waits for a CPU, or waits for a timer, a network stream, a child or
// another thread. `thread` may be another process's.
std::optional<BlockedCall> find_blocked_call(int thread);

}  // namespace ferry
