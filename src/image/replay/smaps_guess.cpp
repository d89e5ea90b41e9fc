#include "image/replay/smaps_guess.h"

#include <map>

#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

// A mapping's first line without its end, which moves as a heap grows.
std::string identity_of(std::string_view heading) {
  return std::string(heading.substr(0, heading.find('-')))
      .append(heading.substr(heading.find(' ')));
}

std::map<std::string, std::string> fields_by_identity(std::string_view smaps) {
  std::map<std::string, std::string> fields;
  std::string* current = &fields[""];
  for (const std::string_view line : lines_of(smaps)) {
    if (line[0] >= 'A' && line[0] <= 'Z')
      current->append(line).push_back('\n');
    else
      current = &(fields[identity_of(line)] = "");
  }
  return fields;
}

}  // namespace

// The stop itself adds mappings of the host's.
std::optional<std::string> guess_smaps(std::string_view earlier_smaps, std::string_view maps) {
  const std::map<std::string, std::string> fields = fields_by_identity(earlier_smaps);
  std::string smaps;
  for (const std::string_view line : lines_of(maps)) {
    const std::string heading = std::string(line) + '\n';
    const auto earlier = fields.find(identity_of(line));
    if (earlier == fields.end() && !parse_smaps(heading).at(0).belongs_to_host())
      return std::nullopt;
    smaps += heading;
    if (earlier != fields.end()) smaps += earlier->second;
  }
  return smaps;
}

}  // namespace ferry::image
