#include "image/files/devices.h"

#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

namespace ferry::image {

bool is_stateless_device(dev_t device) {
  constexpr std::array<unsigned, 5> minors{3, 5, 7, 8, 9};
  return major(device) == 1 && std::ranges::count(minors, minor(device)) > 0;
}

std::string describe_device(std::string_view path) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 9> kinds{{
      {"/dev/nvidia", "a GPU"},
      {"/dev/dri/", "a GPU"},
      {"/dev/kfd", "a GPU"},
      {"/dev/infiniband/", "an RDMA device"},
      {"/dev/hfi", "an RDMA device"},
      {"/dev/cxi", "an RDMA device"},
      {"/dev/pts/", "a terminal"},
      {"/dev/tty", "a terminal"},
      {"/dev/", "a device"},
  }};
  for (const auto& [prefix, kind] : kinds) {
    if (path.find(prefix) != path.npos) return fmt::format("{} ({})", kind, path);
  }
  return fmt::format("a kernel object that cannot move ({})", path);
}

}  // namespace ferry::image
