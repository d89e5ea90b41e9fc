// ferry sets PYTHONUNBUFFERED, in place of mpirun's terminal. Python then drops the rest of a write
// that a signal or a stop has cut short.
#pragma once

#include <unistd.h>

#include <cerrno>

#include "rank/pmi/start_up.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak, gnu::visibility("default")]] int Py_IsInitialized();

namespace ferry::rank::pmi {

inline bool needs_whole_writes(int descriptor) {
  return (descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO) &&
         &Py_IsInitialized != nullptr;
}

// The rank's own command is a child of process 1. A helper's reader may be waiting for the helper's
// signal handler, which runs only once the write has returned.
inline bool is_ranks_program() {
  return has_found_launcher() || getppid() == 1;
}

// Like write(), but in the rank's program, once a byte is out, only an error ends it early.
template <class Write>
ssize_t write_whole(Write write, int descriptor, const char* data, std::size_t bytes) {
  ssize_t total = write(descriptor, data, bytes);
  while (total > 0 && static_cast<std::size_t>(total) < bytes && is_ranks_program()) {
    const ssize_t count = write(descriptor, data + total, bytes - total);
    if (count > 0) total += count;
    if (count == 0 || (count < 0 && errno != EINTR)) break;
  }
  return total;
}

}  // namespace ferry::rank::pmi
