// Tells one boot of this machine from the next.
#pragma once

#include <unistd.h>

#include "base/text.h"
#include "image/proc.h"

namespace ferry::agent {

// 0 if the kernel does not say.
inline std::uint64_t boot_number() {
  const std::string_view id = image::boot_id();
  return parse_number<std::uint64_t>(id.substr(0, id.find('-')), 16).value_or(0);
}

// systemd keeps this file from `shutdown -r +5` until the shutdown, or until that is cancelled.
inline bool is_shutdown_scheduled() {
  return access("/run/systemd/shutdown/scheduled", F_OK) == 0;
}

}  // namespace ferry::agent
