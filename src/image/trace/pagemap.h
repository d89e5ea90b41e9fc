// The entries of /proc/PID/pagemap.
#pragma once

#include <unistd.h>

#include <algorithm>

#include "image/trace/remote_memory.h"

namespace ferry::image::pagemap_entry {

// In memory or swap, and neither a file's page nor a guard.
inline bool is_changed(std::uint64_t entry) {
  return (entry >> 62) != 0 && (entry >> 61 & 1) == 0 && (entry >> 58 & 1) == 0;
}

inline bool is_exclusive(std::uint64_t entry) {
  return (entry >> 56 & 1) != 0;
}

inline bool is_present(std::uint64_t entry) {
  return entry >> 63 != 0;
}

// Calls `visit` with each page's address and entry.
template <class Visit>
Result<> for_each(int pagemap, Range pages, Visit visit) {
  std::vector<std::uint64_t> entries;
  for (Address page = pages.start; page < pages.end();) {
    entries.resize(std::min<std::uint64_t>((pages.end() - page) / page_bytes, 16 * kibibyte));
    const auto size = static_cast<ssize_t>(std::span(entries).size_bytes());
    if (pread(pagemap, entries.data(), size, static_cast<off_t>(page / page_bytes * 8)) != size)
      return fail("the process has ended");
    for (const std::uint64_t entry : entries) visit(std::exchange(page, page + page_bytes), entry);
  }
  return {};
}

}  // namespace ferry::image::pagemap_entry
