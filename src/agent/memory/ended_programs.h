// Reads the notes in image/peak_notes.h, and adds up the peaks of programs that ran at one time.
#pragma once

#include <cstdint>
#include <deque>
#include <map>

namespace ferry::agent {

class EndedPrograms {
 public:
  // For each program that has ended since the last call, by the pid that the rank saw: its peak in
  // bytes, with those of its ended siblings that ran beside it.
  std::map<std::uint64_t, std::uint64_t> take_peaks(int keeper_pid);

 private:
  struct Program {
    std::uint64_t pid = 0;
    std::uint64_t peak_bytes = 0;
    std::uint64_t start_ns = 0;
    std::uint64_t end_ns = 0;
    std::uint64_t parent = 0;
  };

  std::uint64_t peak_with_others(const Program& program) const;

  std::deque<Program> latest_;
};

}  // namespace ferry::agent
