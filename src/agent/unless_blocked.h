// For the event loop's looks into a rank's memory. They take no time, unless the rank waits for a
// file system while it holds the lock on its address space.
#pragma once

#include <functional>
#include <memory>
#include <optional>

namespace ferry::agent {

bool run_unless_blocked(std::function<void()> work);

// Runs `look` on another thread, and waits for it unless it stays blocked. It must own everything
// that it uses.
template <class Look>
auto unless_blocked(Look look) {
  const auto result = std::make_shared<std::optional<decltype(look())>>();
  return run_unless_blocked([look, result] { *result = look(); }) ? *result : std::nullopt;
}

}  // namespace ferry::agent
