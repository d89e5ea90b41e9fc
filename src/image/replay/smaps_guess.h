// Spares a snapshot the reading of smaps, for which the kernel visits every page.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace ferry::image {

// Today's mappings from `maps`, each with its fields from an earlier text. Those may be outdated,
// so only a twin may rely on them. Nothing if the program has a new mapping.
std::optional<std::string> guess_smaps(std::string_view earlier_smaps, std::string_view maps);

}  // namespace ferry::image
