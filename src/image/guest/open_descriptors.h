#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

namespace ferry::image {

// Takes no lock, and does not use the heap.
template <class Visit>
[[gnu::noinline]] void for_each_descriptor(Visit visit) {
  const long listing = syscall(SYS_open, "/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 512> buffer{};
  for (long size = 0; (size = syscall(SYS_getdents64, listing, &buffer, buffer.size())) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto& entry = reinterpret_cast<const dirent64&>(buffer[offset]);
      if (entry.d_name[0] != '.') visit(std::atoi(entry.d_name));
      offset += entry.d_reclen;
    }
  }
  syscall(SYS_close, listing);
}

}  // namespace ferry::image
