// The name of this release of ferry. All processes of a job belong to one.
#pragma once

#include <fmt/core.h>

#include <string>

#include "protocol/topic.h"

namespace ferry::protocol {

// The wire version tells apart the builds between two releases.
inline std::string release_name() {
  return fmt::format("ferry-{}-with-wire-version-{}", FERRY_VERSION, wire_version);
}

// Ranks have the path of their release's kept copy in this variable. It ends in the release's name.
// Every later release must understand it.
constexpr const char* kept_release_variable = "FERRY_KEPT_RELEASE";

}  // namespace ferry::protocol
