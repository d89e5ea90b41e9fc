// The work that a host gives to the scanner. See replay/scan.h.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace ferry::image::scanner {

using Digest = std::array<std::uint64_t, 2>;

// The digest of several pages is made from theirs, so a host that has those need not read them.
constexpr Digest with_next_page(Digest pages, Digest page) {
  constexpr std::uint64_t odd = 0x9e37'79b9'7f4a'7c15;
  for (std::size_t i = 0; i < pages.size(); ++i)
    pages[i] = (pages[i] ^ pages[i] >> 29) * odd + page[i];
  return pages;
}

struct Piece {
  std::uint64_t start = 0;
  std::uint64_t size = 0;  // whole pages
  Digest result{};
};

// The pieces follow it in memory.
struct Job {
  std::uint64_t seed = 0;
  std::uint64_t piece_count = 0;
  std::atomic<std::uint64_t> next_piece = 0;
};

}  // namespace ferry::image::scanner
