// A line of PMI-1 is NAME=VALUE pairs with spaces between them.
#pragma once

#include <string>

#include "base/text.h"

namespace ferry::rank::pmi {

// Empty if the line has no such pair.
inline std::string field(std::string_view line, std::string_view name) {
  for (const std::string_view pair : split(line, " ")) {
    if (pair.starts_with(name) && pair.substr(name.size()).starts_with('=')) {
      return std::string(pair.substr(name.size() + 1));
    }
  }
  return "";
}

}  // namespace ferry::rank::pmi
