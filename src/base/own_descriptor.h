#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "base/fd.h"

namespace ferry {

// A program that has closed a standard descriptor may still use its number, and expects an error.
inline Fd above_standard(Fd descriptor) {
  if (!descriptor || descriptor.get() > STDERR_FILENO) return descriptor;
  Fd moved(fcntl(descriptor.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  return moved ? std::move(moved) : std::move(descriptor);
}

}  // namespace ferry
