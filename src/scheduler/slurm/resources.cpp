#include "scheduler/slurm/resources.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "scheduler/slurm/commands.h"

namespace ferry::scheduler::slurm {
namespace {

bool is_about_nodes(std::string_view line) {
  return !values_in(line, "CPU_IDs").empty();
}

// A resource without devices has its count in the brackets, as in "bandwidth(CNT:4G)".
std::vector<std::string> kinds_in(std::string_view description) {
  const std::vector<std::string_view> lists = values_in(description, "GRES");
  std::vector<std::string> kinds;
  for (std::string_view entry : split(lists.empty() ? "" : lists.front(), ")")) {
    entry.remove_prefix(entry.starts_with(',') ? 1 : 0);
    const std::size_t bracket = std::min(entry.find('('), entry.size());
    std::string kind(entry.substr(0, bracket));
    if (entry.substr(bracket).starts_with("(CNT:")) kind += entry.substr(bracket + 4);
    if (!kind.empty() && !kind.ends_with(":0")) kinds.push_back(std::move(kind));
  }
  return kinds;
}

std::pair<std::uint64_t, std::uint64_t> size_of_node(std::string_view line) {
  std::uint64_t count = 0;
  for (const std::string_view kind : kinds_in(line))
    count += parse_number<std::uint64_t>(kind.substr(kind.rfind(':') + 1)).value_or(1);
  const std::vector<std::string_view> memory = values_in(line, "Mem");
  return {count, memory.empty() ? 0 : parse_number<std::uint64_t>(memory.front()).value_or(0)};
}

}  // namespace

std::uint64_t mebibytes_in(std::string_view size) {
  const std::size_t unit = size.empty() ? size.npos : std::string_view("MGT").find(size.back());
  if (unit == size.npos) return 0;
  const double count = std::strtod(std::string(size).c_str(), nullptr);
  return static_cast<std::uint64_t>(std::ldexp(count, 10 * static_cast<int>(unit)));
}

std::string resources_of_node(std::string_view description) {
  return fmt::format("{}", fmt::join(kinds_in(description), ","));
}

bool has_unequal_resources(std::string_view description) {
  std::set<std::string> lists;
  for (const std::string_view line : split(description, "\n")) {
    if (is_about_nodes(line)) lists.insert(resources_of_node(line));
  }
  return lists.size() > 1;
}

std::string with_largest_node(std::string_view description) {
  std::string kept;
  std::string_view largest;
  for (const std::string_view line : split(description, "\n")) {
    if (!is_about_nodes(line)) {
      kept.append(line).push_back('\n');
    } else if (size_of_node(line) >= size_of_node(largest)) {
      largest = line;
    }
  }
  return kept.append(largest);
}

}  // namespace ferry::scheduler::slurm
