// The file capabilities of this program. They are permitted, and in effect only for single calls.
#pragma once

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdlib>

namespace ferry::image::privileged {

constexpr std::uint32_t admin = CAP_TO_MASK(CAP_SYS_ADMIN);
constexpr std::uint32_t admin_and_time = admin | CAP_TO_MASK(CAP_SYS_TIME);

inline bool set_capabilities(std::uint32_t effective, std::uint32_t permitted) {
  const __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  const std::array<__user_cap_data_struct, 2> sets{{{effective, permitted, 0}}};
  return syscall(SYS_capset, &header, sets.data()) == 0;
}

// For the broker. It keeps the call's errno.
inline long as_admin(const auto& call) {
  if (!set_capabilities(admin, admin)) std::abort();
  const long result = call();
  const int error = errno;
  if (!set_capabilities(0, admin)) std::abort();
  errno = error;
  return result;
}

}  // namespace ferry::image::privileged
