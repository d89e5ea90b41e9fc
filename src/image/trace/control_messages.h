// A stop ends a receive that has some of its bytes and waits for more. ferry has the rest received,
// but on a Unix socket the kernel has by then dropped what only that call could give.
#pragma once

#include <span>
#include <string_view>

namespace ferry::image {

// Whether a stop could cost the call its control messages. `call` has the words of a thread's
// /proc/PID/syscall, and `pid` is its process.
bool could_lose_control_messages(int pid, std::span<const std::string_view> call);

}  // namespace ferry::image
