// How much this user may still write in a directory. These calls block.
#pragma once

#include <cstdint>
#include <optional>

namespace ferry::image::home {

// On its disk, and under the quotas that the kernel tells of: those of the user, the group and the
// project. It takes no room itself. Zero if the disk does not answer.
std::uint64_t free_bytes_in(int directory);

// None unless a quota of any kind allows less than `wanted_bytes`. It takes that room for a moment.
std::optional<std::uint64_t> room_under_quota(int directory, std::uint64_t wanted_bytes);

}  // namespace ferry::image::home
