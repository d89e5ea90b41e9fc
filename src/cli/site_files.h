// The files that give defaults for options; docs/reference/site-files.md describes them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::cli {

struct Setting {
  std::string command;               // of its section; empty above the first
  std::string option;                // with its dashes
  std::optional<std::string> value;  // a flag needs none
  std::string file;
  std::size_t line = 0;

  std::string place() const { return fmt::format("{}, line {}", file, line); }
};

Result<std::vector<Setting>> parse_site_file(std::string_view text, const std::string& file);

// Those of the site, of the user and of $FERRY_CONFIG, in that order.
Result<std::vector<Setting>> read_site_files();

// Nothing if the value is no word for on or off.
std::optional<bool> is_switched_on(const Setting& setting);

}  // namespace ferry::cli
