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
  const std::uint64_t growth_before = read_all(&RankPeak::Reading::growth_bytes);
  const std::uint64_t available = available_beside(MemoryClaim::Until::peaks);
  return less(available, std::max(growth_before, read_all(&RankPeak::Reading::growth_bytes)));
}

std::uint64_t MemoryMeter::spare_bytes_for_leaving() const {
  const std::uint64_t spare = spare_bytes();
  return spare > 0 ? spare : available_bytes();
}

// As in spare_bytes(), a rank may grow or shrink between the readings. More room is the safe error.
std::uint64_t MemoryMeter::room_of_ranks() const {
  const std::uint64_t used_before = read_all(&RankPeak::Reading::bytes);
  const std::uint64_t available = available_bytes();
  return available + std::max(used_before, read_all(&RankPeak::Reading::bytes));
}

std::uint64_t MemoryMeter::read_all(std::uint64_t RankPeak::Reading::* amount) const {
  std::uint64_t bytes = 0;
  for (const auto& [rank, peak] : peaks) bytes += peak->read().*amount;
  return bytes;
}

}  // namespace ferry::agent
