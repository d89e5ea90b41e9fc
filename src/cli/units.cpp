#include "cli/units.h"

#include <cctype>
#include <charconv>
#include <cmath>

namespace ferry::cli {
namespace {

constexpr std::string_view prefixes = "KMGT";
constexpr double bytes_per_second_max = 1e15;

bool take(std::string_view& text, std::string_view word) {
  const bool found = text.starts_with(word);
  if (found) text.remove_prefix(word.size());
  return found;
}

double take_prefix(std::string_view& unit) {
  const std::size_t index =
      unit.empty() ? unit.npos : prefixes.find(static_cast<char>(std::toupper(unit.front())));
  if (index == unit.npos) return 1;
  unit.remove_prefix(1);
  return std::pow(take(unit, "i") ? 1024 : 1000, index + 1);
}

}  // namespace

Result<std::uint64_t> parse_bandwidth(std::string_view text) {
  double rate = 0;
  std::string_view unit(std::from_chars(text.begin(), text.end(), rate).ptr, text.end());
  take(unit, " ");
  rate *= take_prefix(unit);
  if (take(unit, "bit") || take(unit, "b")) {
    rate /= 8;
  } else {
    take(unit, "B");
  }
  const bool per_second = unit.empty() || unit == "/s" || unit == "ps";
  if (!per_second || !(rate >= 1 && rate <= bytes_per_second_max)) {
    return fail("--bandwidth needs a rate such as 1250MB/s or 10Gbit/s, not '{}'", text);
  }
  return static_cast<std::uint64_t>(rate);
}

std::string format_bytes(std::uint64_t bytes) {
  const auto amount = static_cast<double>(bytes);
  if (amount >= 1e9) return fmt::format("{:.2f} GB", amount / 1e9);
  return fmt::format("{:.1f} MB", amount / 1e6);
}

}  // namespace ferry::cli
