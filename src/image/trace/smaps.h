// Parses /proc/PID/maps and /proc/PID/smaps.
#pragma once

#include "image/trace/remote_memory.h"

namespace ferry::image {

// Its views point into the text. An entry of maps has only the fields up to `name`.
struct SmapsEntry {
  Range range;
  std::string_view permissions;
  std::uint64_t offset = 0;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::string_view name;
  std::uint64_t private_bytes = 0;  // in memory or in swap
  std::uint64_t resident_bytes = 0;
  std::uint64_t swap_bytes = 0;
  std::uint64_t lazily_freed_bytes = 0;  // by MADV_FREE
  std::uint64_t page_size_bytes = page_bytes;
  std::uint64_t protection_key = 0;
  std::string_view flags;

  bool has(std::string_view flag) const { return flags.find(flag) != flags.npos; }
  bool shared() const { return permissions[3] == 's'; }
  bool of_kernel() const { return name == "[vdso]" || name.starts_with("[vvar"); }
  int protection() const;  // as for mmap

  // Each host supplies such a mapping itself.
  bool belongs_to_host() const;
};

std::vector<SmapsEntry> parse_smaps(std::string_view text);

// "MAJOR:MINOR"
std::uint64_t parse_device(std::string_view word, int base);

}  // namespace ferry::image
