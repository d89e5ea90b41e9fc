#include "agent/memory/memory_meter.h"

#include <algorithm>

#include "agent/memory/memory.h"

namespace ferry::agent {

// The other jobs' ranks may grow or shrink between the readings, so the worse of two counts.
std::uint64_t MemoryMeter::available_beside(MemoryClaim::Until until) const {
  const MemoryClaim::Growth before = claim->of_other_jobs(until);
  const std::uint64_t available = available_bytes();
  const std::uint64_t on_machine = machine_available_bytes();
  const MemoryClaim::Growth after = claim->of_other_jobs(until);
  return std::min(less(available, std::max(before.in_group_bytes, after.in_group_bytes)),
                  less(on_machine, std::max(before.on_machine_bytes, after.on_machine_bytes)));
}

// A rank may grow or shrink between the readings, so the worse of two counts.
std::uint64_t MemoryMeter::spare_bytes() const {
  const std::uint64_t growth_before = growth_bytes(&RankPeak::Reading::growth_bytes);
  const std::uint64_t available = available_beside(MemoryClaim::Until::peaks);
  return less(available, std::max(growth_before, growth_bytes(&RankPeak::Reading::growth_bytes)));
}

std::uint64_t MemoryMeter::spare_bytes_for_leaving() const {
  const std::uint64_t spare = spare_bytes();
  return spare > 0 ? spare : available_bytes();
}

// As in spare_bytes(), a rank may grow or shrink between the readings. More room is the safe error.
std::uint64_t MemoryMeter::room_of_ranks() const {
  const std::uint64_t used_before = used_bytes();
  const std::uint64_t available = available_bytes();
  return std::min(available + std::max(used_before, used_bytes()), past_use_bound());
}

std::uint64_t MemoryMeter::doubt_bytes() const {
  const std::uint64_t growth = growth_bytes(&RankPeak::Reading::growth_bytes);
  return less(growth_bytes(&RankPeak::Reading::possible_bytes), growth);
}

std::uint64_t MemoryMeter::used_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [rank, peak] : peaks) bytes += peak->read().bytes;
  return bytes;
}

// The control group knows nothing of what a rank has used on earlier nodes.
std::uint64_t MemoryMeter::past_use_bound() const {
  std::uint64_t bytes = past_use_bound_bytes(is_polled);
  for (const auto& [rank, peak] : peaks) bytes += peak->earlier().possible_bytes;
  return bytes;
}

std::uint64_t MemoryMeter::growth_bytes(std::uint64_t RankPeak::Reading::* amount) const {
  std::uint64_t used = 0;
  std::uint64_t growth = 0;
  for (const auto& [rank, peak] : peaks) {
    const RankPeak::Reading reading = peak->read();
    used += reading.bytes;
    growth += reading.*amount;
  }
  return std::min(growth, less(past_use_bound(), used));
}

}  // namespace ferry::agent
