// Finding the CPUID instructions in machine code, and room for a jump at each.
#pragma once

#include <elf.h>

#include <optional>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace ferry::image {

constexpr std::size_t jump_bytes = 5;

struct Instruction {
  enum class Kind : std::uint8_t { cpuid, plain, relative_address, conditional_jump, fixed };

  ByteView bytes;
  Kind kind = Kind::fixed;
  const std::byte* target = nullptr;  // of a relative address or jump
  std::uint8_t distance_offset = 0;   // where in `bytes` a relative address has its 32 bits
  std::uint8_t condition = 0;         // of a conditional jump
};

// Instructions that follow one another and are together at least as long as a jump. None is
// `fixed`, and one or more are CPUID.
using Site = std::vector<Instruction>;

struct Function {
  ByteView code;  // up to the start of the next function
  // Covered by the unwind table; the rest may be code, padding or data.
  std::size_t described_bytes = 0;
};

// A file that the loader has mapped, and has yet to relocate.
struct MappedFile {
  std::uintptr_t bias = 0;         // what the loader will add to its addresses
  std::vector<ByteView> segments;  // the readable ones, in which jump tables may lie
  std::span<const Elf64_Rela> relocations;
};

// Nothing if the function has a CPUID that no site can cover.
std::optional<std::vector<Site>> find_sites(const Function& function, const MappedFile& file);

// The instruction sets of the functions that the unwind table describes, by Zydis's names.
std::set<std::string_view> find_instruction_sets(ByteView code, const std::byte* unwind_table);

// Whether nearly all its functions that use vector registers have AVX's encoding. A compiler gives
// that to all code for such a CPU, while code that chooses by the CPU has functions with SSE's too.
bool is_compiled_for_avx(ByteView code, const std::byte* unwind_table);

// Those functions in `code` that contain CPUID's two bytes, other than within another instruction.
// `unwind_table` is the loaded .eh_frame_hdr, or null.
std::vector<Function> find_candidates(ByteView code, const std::byte* unwind_table);

}  // namespace ferry::image
