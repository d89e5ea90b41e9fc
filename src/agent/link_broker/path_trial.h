// Whether a path carries bytes to another node's agent and back. A connect alone proves little: the
// path may lose all larger packets, or lead to a relay or to another machine.
#pragma once

#include "agent/context.h"

namespace ferry::agent {

// `ip` is empty for the listed address, which alone may pass through NAT. `done` runs once, never
// within this call, and may drop the handle.
[[nodiscard]] net::Pending try_path(const Context& context, NodeId node, const std::string& ip,
                                    std::function<void(bool carries)> done);

enum class PathVerdict : std::uint8_t { carries, has_failed, nothing_carries };

// For a path in use. It has failed only if it carries nothing both before and after an answer at
// the listed address, since the agent may have been busy.
[[nodiscard]] net::Pending judge_path(const Context& context, NodeId node, const std::string& ip,
                                      std::function<void(PathVerdict)> done);

}  // namespace ferry::agent
