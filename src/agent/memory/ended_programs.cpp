#include "agent/memory/ended_programs.h"

#include <unistd.h>

#include <filesystem>
#include <map>
#include <sstream>

#include "image/files/notes.h"
#include "image/peak_notes.h"
#include "image/proc.h"
#include "image/trace/stub.h"

namespace ferry::agent {

// The mark includes the pages of its files.
std::uint64_t EndedProgram::peak_bytes(std::uint64_t fault_bytes) const {
  return std::min(faults * fault_bytes,
                  early_faults * fault_bytes + mark_pages * image::page_bytes);
}

std::vector<EndedProgram> take_ended_programs(int keeper_pid,
                                              const std::set<std::uint64_t>& living_own_pids) {
  std::vector<EndedProgram> programs;
  std::error_code error;
  std::filesystem::directory_iterator note(image::seen_by(keeper_pid, image::guest_mount), error);
  for (; !error && note != decltype(note)(); note.increment(error)) {
    const std::string name = note->path().filename();
    if (!name.starts_with(image::peak_note_prefix)) continue;
    EndedProgram program{image::leading_number(name.substr(image::peak_note_prefix.size()))};
    if (living_own_pids.contains(program.own_pid)) continue;
    std::istringstream(image::read_link(note->path()).value_or("")) >> program.faults >>
        program.early_faults >> program.mark_pages >> program.start_us >> program.end_us;
    if (unlink(note->path().c_str()) == 0) programs.push_back(program);
  }
  return programs;
}

std::uint64_t joint_peak_bytes(const std::vector<EndedProgram>& programs,
                               std::uint64_t fault_bytes) {
  std::map<std::int64_t, std::int64_t> changes;
  for (const EndedProgram& program : programs) {
    const auto peak = static_cast<std::int64_t>(program.peak_bytes(fault_bytes));
    changes[program.start_us] += peak;
    changes[program.end_us + 1] -= peak;
  }
  std::int64_t bytes = 0;
  std::int64_t most_bytes = 0;
  for (const auto& [time, change] : changes) most_bytes = std::max(most_bytes, bytes += change);
  return most_bytes;
}

}  // namespace ferry::agent
