// How a store shows that its source has never given up its own copy. The keeper reads this too.
#pragma once

#include <unistd.h>

#include <string>

namespace ferry::image::local {

// The record's name before the store is active, and again while it is being removed.
constexpr const char* unfinished_mark = "unfinished";

// A store that has lost its record to a cleaner has lost the mark too, and so is kept.
inline bool is_unfinished(const std::string& directory) {
  const auto has = [&](const char* name) {
    return access((directory + '/' + name).c_str(), F_OK) == 0;
  };
  return !has("record") && (has(unfinished_mark) || !has("tree"));
}

}  // namespace ferry::image::local
