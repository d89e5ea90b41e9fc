// The caches that sssd and nscd let their clients map. Each daemon has a way to retire a cache
// while clients read it, after which they ask the node for the present one. A moved rank gets a
// cache in that state.
#pragma once

#include <optional>

#include "image/trace/remote_memory.h"

namespace ferry::image {

enum class CacheKind : std::uint8_t { sssd, nscd };

// By a name in /proc, also of a cache that an earlier move has retired.
std::optional<CacheKind> cache_kind_of(std::string_view name);

struct RetiredCache {
  CacheKind kind = CacheKind::sssd;
  std::uint64_t inode = 0;  // only tells two caches apart
  std::uint64_t size = 0;
  Bytes contents;  // only of nscd's, whose clients divide by a number that they read there
};

Result<Fd> make_retired_cache(const RetiredCache& cache);

}  // namespace ferry::image
