// The flags that smaps shows for a mapping, and what a move owes to each. A mapping with a flag
// that is not listed cannot move.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace ferry::image {

// What follows if the destination's mapping has the flag and the source's not, or the reverse.
enum class FlagChange : std::uint8_t { refuses, warns, harmless };

struct VmFlag {
  std::string_view name;
  FlagChange change;
  std::string_view meaning;
  std::optional<int> advice;  // with which madvise() sets it
};

std::span<const VmFlag> known_vm_flags();

// `flags` is the text after "VmFlags:".
inline bool has_flag(std::string_view flags, std::string_view name) {
  return flags.find(name) != flags.npos;
}
std::optional<std::string_view> find_unknown_flag(std::string_view flags);

}  // namespace ferry::image
