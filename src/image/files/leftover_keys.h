// A destination may still have what a rank has removed since it left there, or a copy of its
// original. The arrival removes that, so the comparison of directories passes over it. It goes by
// these keys, because anything else under that path would stay.
#pragma once

#include <fmt/format.h>

#include "image/files/file.h"

namespace ferry::image {

// Each begins with the path and a null character.
inline std::string key_of_copy(const std::string& path, const Stamp& stamp) {
  return fmt::format("{}{}copy {} {} {}", path, '\0', stamp.inode, stamp.size,
                     stamp.modified.count());
}

inline std::string key_of_directory(const std::string& path, const Birth& birth) {
  return fmt::format("{}{}directory {} {}", path, '\0', birth.inode, birth.time.count());
}

// The key without a digest tells whether the file is worth reading.
inline std::string key_of_original(const std::string& path, std::uint64_t size,
                                   std::optional<std::uint64_t> digest = {}) {
  return fmt::format("{}{}original {} {}", path, '\0', size, digest ? std::to_string(*digest) : "");
}

inline std::string path_of_key(const std::string& key) {
  return key.substr(0, key.find('\0'));
}

}  // namespace ferry::image
