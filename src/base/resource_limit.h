// A limit of setrlimit that a launch line asks for.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstdint>

namespace ferry {

struct ResourceLimit {
  std::int32_t resource = 0;
  std::uint64_t soft = 0;  // the hard limit caps it
};

inline void set_soft_limit(const ResourceLimit& wanted) {
  const auto resource = static_cast<decltype(RLIMIT_STACK)>(wanted.resource);
  rlimit limit{};
  getrlimit(resource, &limit);
  limit.rlim_cur = std::min<rlim_t>(wanted.soft, limit.rlim_max);
  setrlimit(resource, &limit);
}

}  // namespace ferry
