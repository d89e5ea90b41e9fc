// The name of this release of ferry. All processes of a job belong to one.
#pragma once

#include <fmt/format.h>

#include <string>

#include "protocol/topic.h"

namespace ferry::protocol {

// The wire version tells apart the builds between two releases.
// This allocates nothing, so a rank's library can call it before the program's allocator is ready.
inline fmt::memory_buffer release_name_on_stack() {
  fmt::memory_buffer name;
  fmt::format_to(fmt::appender(name), "ferry-{}-with-wire-version-{}", FERRY_VERSION, wire_version);
  return name;
}

inline std::string release_name() {
  return fmt::to_string(release_name_on_stack());
}

// Ranks have the path of their release's kept copy in this variable. It ends in the release's name.
// Every later release must understand it.
constexpr const char* kept_release_variable = "FERRY_KEPT_RELEASE";

}  // namespace ferry::protocol
