// How much output a node keeps for a launcher that is away. It is kept in memory, because a failing
// disk is a reason to drain a node. That memory often counts against the ranks' own limit.
#pragma once

#include <algorithm>
#include <functional>

#include "base/bytes.h"
#include "base/timeouts/job.h"

namespace ferry::agent {

class SpoolLimit {
 public:
  static constexpr std::uint64_t bytes_max = 64 * mebibyte;
  // The ranks may yet grow.
  static constexpr std::uint64_t parts_of_free_memory = 32;
  // Several nodes with full spools may be drained onto one.
  static constexpr std::uint64_t bytes_max_with_arrivals = 4 * bytes_max;

  SpoolLimit(std::function<std::uint64_t()> free_memory_bytes, Instant start)
      : free_memory_bytes_(std::move(free_memory_bytes)),
        expected_until_(start + timeouts::launcher_expected) {}

  void note_launcher() { expected_until_ = Instant::min(); }

  bool allows_more(std::uint64_t spooled_bytes, Instant now) {
    if (now < expected_until_) return false;
    if (spooled_bytes == 0) return true;
    if (now >= next_look_) {
      bytes_ = std::min(bytes_max, free_memory_bytes_() / parts_of_free_memory);
      next_look_ = now + timeouts::output_tick;
    }
    return spooled_bytes < bytes_;
  }

 private:
  std::function<std::uint64_t()> free_memory_bytes_;
  Instant expected_until_;  // a launcher that has yet to attach is not away
  std::uint64_t bytes_ = 0;
  Instant next_look_ = Instant::min();
};

}  // namespace ferry::agent
