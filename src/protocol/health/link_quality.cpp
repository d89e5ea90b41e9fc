#include "protocol/health/link_quality.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/timeouts/health.h"

namespace ferry::protocol::health {
namespace {

constexpr double factor_min = 4;
constexpr double utilization_min = 0.15;

double megabits(double bytes) {
  return bytes * 8 / 1e6;
}

}  // namespace

LinkQuality worse_of(const LinkQuality& one, const LinkQuality& other) {
  return {std::max(one.loss, other.loss), std::max(one.round_trip, other.round_trip),
          std::min(one.bytes_per_second, other.bytes_per_second)};
}

LinkQuality better_of(const LinkQuality& one, const LinkQuality& other) {
  return {std::min(one.loss, other.loss), std::min(one.round_trip, other.round_trip),
          std::max(one.bytes_per_second, other.bytes_per_second)};
}

std::optional<std::string> find_defect(const LinkQuality& link, const LinkQuality& reference,
                                       double traffic) {
  // Ranks that fill a sound link cause loss and delay themselves, and would do so on any node.
  if (factor_min * traffic >= reference.bytes_per_second) return std::nullopt;

  // A narrow link that the ranks hardly use costs them nothing. One that they fill may lose
  // packets.
  const double capacity = link.bytes_per_second + traffic;
  if (link.bytes_per_second > 0 && factor_min * capacity <= reference.bytes_per_second &&
      traffic >= utilization_min * capacity) {
    return fmt::format("carries {:.0f} Mbit/s, where others carry {:.0f}", megabits(capacity),
                       megabits(reference.bytes_per_second));
  }
  if (link.loss >= std::max(link_loss_min, factor_min * reference.loss))
    return fmt::format("loses {:.1f}% of its packets", 100 * link.loss);
  if (link.round_trip < factor_min * reference.round_trip ||
      link.round_trip < reference.round_trip + timeouts::link_delay_min) {
    return std::nullopt;
  }
  return fmt::format("takes {:.2f} ms for a round trip, where others take {:.2f}",
                     1e3 * to_seconds(link.round_trip), 1e3 * to_seconds(reference.round_trip));
}

}  // namespace ferry::protocol::health
