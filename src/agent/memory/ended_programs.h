// Reads the notes in image/peak_notes.h, and adds up the peaks of programs that ran at one time.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

namespace ferry::agent {

struct EndedProgram {
  std::uint64_t own_pid = 0;  // as the rank sees it
  std::uint64_t faults = 0;
  std::uint64_t early_faults = 0;  // before its exec, of which the mark knows nothing
  std::uint64_t mark_pages = 0;
  std::int64_t start_us = 0;
  std::int64_t end_us = 0;

  std::uint64_t peak_bytes(std::uint64_t fault_bytes) const;
};

// Removes the notes that it returns. Those of `living_own_pids` stay for a later call, since
// their faults have not yet passed to their parents.
std::vector<EndedProgram> take_ended_programs(int keeper_pid,
                                              const std::set<std::uint64_t>& living_own_pids);

std::uint64_t joint_peak_bytes(const std::vector<EndedProgram>& programs,
                               std::uint64_t fault_bytes);

}  // namespace ferry::agent
