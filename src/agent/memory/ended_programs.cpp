#include "agent/memory/ended_programs.h"

#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "image/files/notes.h"
#include "image/peak_notes.h"
#include "image/proc.h"

namespace ferry::agent {

std::map<std::uint64_t, std::uint64_t> EndedPrograms::take_peaks(int keeper_pid) {
  constexpr std::size_t kept_max = 256;
  std::map<std::uint64_t, std::uint64_t> peaks;
  std::error_code error;
  std::filesystem::directory_iterator note(image::seen_by(keeper_pid, image::guest_mount), error);
  for (; !error && note != decltype(note)(); note.increment(error)) {
    const std::string name = note->path().filename();
    if (!name.starts_with(image::peak_note_prefix)) continue;
    Program program{image::leading_number(name.substr(image::peak_note_prefix.size()))};
    std::istringstream(image::read_link(note->path()).value_or("")) >> program.peak_bytes >>
        program.start_ns >> program.end_ns >> program.parent;
    program.peak_bytes *= kibibyte;
    unlink(note->path().c_str());
    peaks[program.pid] = std::max(peaks[program.pid], peak_with_others(program));
    if (latest_.size() == kept_max) latest_.pop_front();
    latest_.push_back(program);
  }
  return peaks;
}

std::uint64_t EndedPrograms::peak_with_others(const Program& program) const {
  std::map<std::uint64_t, std::int64_t> changes;
  for (const Program& other : latest_) {
    if (other.parent != program.parent) continue;
    if (other.end_ns <= program.start_ns || other.start_ns >= program.end_ns) continue;
    changes[other.start_ns] += static_cast<std::int64_t>(other.peak_bytes);
    changes[other.end_ns] -= static_cast<std::int64_t>(other.peak_bytes);
  }
  std::int64_t bytes = 0;
  std::int64_t most_bytes = 0;
  for (const auto& [time, change] : changes) most_bytes = std::max(most_bytes, bytes += change);
  return program.peak_bytes + most_bytes;
}

}  // namespace ferry::agent
