// The work that a host gives to the scanner. See replay/scan.h.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace ferry::image::scanner {

struct Piece {
  std::uint64_t start = 0;
  std::uint64_t size = 0;                 // whole pages
  std::array<std::uint64_t, 2> result{};  // the digest
};

// The pieces follow it in memory.
struct Job {
  std::uint64_t seed = 0;
  std::uint64_t piece_count = 0;
  std::atomic<std::uint64_t> next_piece = 0;
};

}  // namespace ferry::image::scanner
