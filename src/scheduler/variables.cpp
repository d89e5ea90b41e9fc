#include "scheduler/variables.h"

#include <algorithm>

#include "base/hostlist.h"
#include "base/text.h"

namespace ferry::scheduler {

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

Result<std::vector<std::uint32_t>> expand_counts(std::string_view text) {
  std::vector<std::uint32_t> counts;
  for (const std::string_view run : split(text, ",")) {
    const std::vector<std::string_view> numbers = split(run, "(x)");
    const auto count = parse_number<std::uint32_t>(numbers.empty() ? "" : numbers[0]);
    const auto repeats = parse_number<std::uint32_t>(numbers.size() > 1 ? numbers[1] : "1");
    if (!count || !repeats || counts.size() + *repeats > hostlist_entries_max) {
      return fail("expected counts such as 72(x2),36, found '{}'", text);
    }
    counts.insert(counts.end(), *repeats, *count);
  }
  return counts;
}

std::string compress_counts(std::span<const std::uint32_t> counts) {
  std::string text;
  for (auto run = counts.begin(); run != counts.end();) {
    const auto end = std::find_if(run, counts.end(), [&](auto count) { return count != *run; });
    text += fmt::format("{}{}", text.empty() ? "" : ",", *run);
    if (end - run > 1) text += fmt::format("(x{})", end - run);
    run = end;
  }
  return text;
}

}  // namespace ferry::scheduler
