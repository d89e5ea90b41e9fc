#include "agent/moves/courtesy.h"

#include <utility>

namespace ferry::agent {
namespace {

constexpr Duration filling_time = 40ms;  // in which a probe's bytes only fill buffers
constexpr Duration measuring_time = 40ms;
constexpr Duration between_probes = 2s;  // and so the longest that a bad probe can mislead
constexpr double share_of_link = 0.8;

}  // namespace

void Courtesy::begin_write(Instant now) {
  if (writers_++ == 0) busy_since_ = now;
}

void Courtesy::end_write(std::uint64_t bytes, Instant now) {
  --writers_;
  const Duration busy = now - std::exchange(busy_since_, now);
  if (now < next_probe_) return;
  if (probe_.filled < filling_time) {
    probe_.filled += busy;
    return;
  }
  probe_.measured += busy;
  probe_.bytes += bytes;
  if (probe_.measured < measuring_time) return;
  rate_ = static_cast<std::uint64_t>(share_of_link * static_cast<double>(probe_.bytes) /
                                     to_seconds(probe_.measured));
  next_probe_ = now + between_probes;
  probe_ = {};
}

}  // namespace ferry::agent
