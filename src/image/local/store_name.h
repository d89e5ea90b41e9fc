// The names of ferry's own directories. The preloaded library hides those of stores in listings.
#pragma once

#include <array>
#include <string_view>

namespace ferry::image::local {

constexpr std::string_view store_prefix = ".ferry-store-";
constexpr std::string_view scratch_prefix = "ferry-scratch-";  // of a rank without namespaces

// Where every user may make a store, or a directory that serves one.
inline constexpr std::array standard_sites{"/var/tmp", "/tmp", "/dev/shm"};

constexpr std::size_t id_digits = 16;

constexpr bool has_prefix_and_id(std::string_view name, std::string_view prefix) {
  return name.starts_with(prefix) && name.size() == prefix.size() + id_digits &&
         name.find_first_not_of("0123456789abcdef", prefix.size()) == name.npos;
}

// Also true of the directories that serve a store, which have a word before or after the id.
constexpr bool is_store_name(std::string_view name) {
  if (!name.starts_with(store_prefix)) return false;
  for (; name.size() >= id_digits; name.remove_prefix(1)) {
    if (has_prefix_and_id(name.substr(0, id_digits), "")) return true;
  }
  return false;
}

}  // namespace ferry::image::local
