// Recognises devices. The state of a device cannot be copied, so only the few stateless devices can
// move.
#pragma once

#include <sys/types.h>

#include <string>

namespace ferry::image {

// /dev/null, /dev/zero, /dev/full, /dev/random and /dev/urandom.
bool is_stateless_device(dev_t device);

// For a refusal, such as "a GPU (/dev/nvidia0)".
std::string describe_device(std::string_view path);

}  // namespace ferry::image
