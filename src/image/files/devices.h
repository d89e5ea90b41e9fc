// Devices hold state that no one can copy, but for a few that hold none.
#pragma once

#include <sys/types.h>

#include <string>

namespace ferry::image {

// /dev/null, /dev/zero, /dev/full, /dev/random and /dev/urandom.
bool is_stateless_device(dev_t device);

// For a refusal, such as "a GPU (/dev/nvidia0)".
std::string describe_device(std::string_view path);

}  // namespace ferry::image
