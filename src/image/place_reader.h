// Looks at many files as a process sees them. A walk through /proc takes a reference on each
// directory, for which the threads of a transfer compete, so this begins at the process's root.
#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>
#include <string>

#include "base/fd.h"

namespace ferry::image {

// A place is a path relative to /proc/PID.
inline std::string place_of(std::string_view path) {
  return std::string("root").append(path);
}

class PlaceReader {
 public:
  static Result<PlaceReader> open(int pid);

  // From the kernel's cache.
  std::optional<struct statx> status_of(const std::string& place, bool follows_link) const;
  std::optional<uid_t> owner_of(const std::string& place) const;
  bool is_networked(const std::string& place, std::uint64_t device);

 private:
  PlaceReader(int pid, Fd root) : pid_(pid), root_(std::move(root)) {}

  std::optional<struct statx> look(const std::string& place, int flags, unsigned fields) const;

  int pid_;
  Fd root_;
  std::map<std::uint64_t, bool> networked_;  // by device
};

}  // namespace ferry::image
