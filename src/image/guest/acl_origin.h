// In an ordinary user's namespace all other users and groups have one id, so two ACLs that name
// different ones look alike. Two files count as having the same only if both lie below one
// directory, from which every directory on the way has such a default ACL.
#pragma once

#include <cstdint>
#include <string_view>

namespace ferry::image {

bool has_unmapped_ids(std::string_view acl);

// Stands for the highest such directory, or for the file itself if there is none. Zero if the file
// cannot be found. These leave errno alone.
std::uint64_t origin_of_acl(int descriptor, std::string_view acl);
std::uint64_t origin_of_acl(const char* path, std::string_view acl);

}  // namespace ferry::image
