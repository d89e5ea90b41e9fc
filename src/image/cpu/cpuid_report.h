// What libferry-cpuid.so tells the agent. It is in the process's memory, and so moves with it.
#pragma once

#include <array>

#include "image/trace/stub.h"

namespace ferry::image {

constexpr Address cpuid_report_address = stub::code - page_bytes;

struct CpuidReport {
  static constexpr std::uint64_t valid = 0x6469'7570'6379'7266;

  std::uint64_t mark = valid;
  // The first loaded file that can see the real CPU. Empty if there is none.
  std::array<char, 256> unmasked_file{};
  // A bit for each of `known_features` that the program's own instructions use.
  std::uint64_t program_features = 0;
};

}  // namespace ferry::image
