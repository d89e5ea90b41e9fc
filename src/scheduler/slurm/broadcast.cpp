#include <getopt.h>

#include <filesystem>

#include "base/spawn.h"
#include "scheduler/submission.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {

// The options about the way of the transfer change nothing in its result.
Result<std::optional<Broadcast>> parse_broadcast(std::span<const std::string> words) {
  constexpr option options[] = {
      {"compress", optional_argument, nullptr, 'C'}, {"fanout", required_argument, nullptr, 'F'},
      {"force", no_argument, nullptr, 'f'},          {"help", no_argument, nullptr, 'V'},
      {"preserve", no_argument, nullptr, 'p'},       {"size", required_argument, nullptr, 's'},
      {"timeout", required_argument, nullptr, 't'},  {"treewidth", required_argument, nullptr, 'F'},
      {"usage", no_argument, nullptr, 'V'},          {"verbose", no_argument, nullptr, 'v'},
      {"version", no_argument, nullptr, 'V'},        {}};
  std::vector<std::string> line = {"sbcast"};
  line.insert(line.end(), words.begin(), words.end());
  std::vector<char*> arguments = pointers_to(line);
  const int count = static_cast<int>(line.size());
  Broadcast copy{.replaces = !variable("SBCAST_FORCE").empty(),
                 .keeps_time = !variable("SBCAST_PRESERVE").empty()};
  optind = opterr = 0;
  for (int letter = 0;
       (letter = getopt_long(count, arguments.data(), "C::F:fps:t:vV", options, nullptr)) >= 0;) {
    if (letter == 'V') return std::nullopt;
    if (letter == '?') return fail("an option of '{}'", fmt::join(line, " "));
    copy.replaces |= letter == 'f';
    copy.keeps_time |= letter == 'p';
  }
  if (count - optind != 2) return std::nullopt;
  if (!variable("SBCAST_SEND_LIBS").empty()) return fail("SBCAST_SEND_LIBS");
  copy.source = arguments[optind];
  copy.destination = arguments[optind + 1];
  if (copy.destination.find('%') != std::string::npos) return fail("patterns in a name");
  if (copy.destination.ends_with('/'))
    copy.destination += std::filesystem::path(copy.source).filename();
  return copy;
}

}  // namespace ferry::scheduler
