#include "image/cpuid/sites.h"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>

#include "image/cpuid/skimmer.h"

namespace ferry::image {
namespace {

constexpr std::array opcode{std::byte{0x0f}, std::byte{0xa2}};

// The second byte is rare, and memchr is many times as fast as memmem.
const std::byte* find_opcode(ByteView code) {
  const std::byte* const end = code.data() + code.size();
  for (const std::byte* at = code.data(); end - at > 1;) {
    at = static_cast<const std::byte*>(
        std::memchr(at + 1, std::to_integer<int>(opcode[1]), end - at - 1));
    if (at == nullptr) break;
    if (at[-1] == opcode[0]) return at - 1;
  }
  return nullptr;
}

using Kind = Instruction::Kind;

// Data seldom decodes as this many valid instructions.
constexpr std::size_t convincing_instructions = 64;

// A set of places within one function. It ignores all others.
class Places {
 public:
  explicit Places(ByteView code) : start_(code.data()), marks_(code.size()) {}

  void insert(const std::byte* place) {
    if (index_of(place) < marks_.size()) marks_[index_of(place)] = true;
  }
  bool contains(const std::byte* place) const { return marks_.at(index_of(place)); }

 private:
  std::size_t index_of(const std::byte* place) const {
    return reinterpret_cast<std::uintptr_t>(place) - reinterpret_cast<std::uintptr_t>(start_);
  }

  const std::byte* start_;
  std::vector<bool> marks_;
};

struct Listing {
  Places jump_targets;
  std::vector<Instruction> instructions;
  bool has_indirect_jump = false;
  std::set<const std::byte*> addresses;  // that its instructions name
  ByteView undecoded;                    // from the first bytes that are no instruction
};

Kind kind_of(const ZydisDecodedInstruction& found) {
  constexpr std::array fixed{ZYDIS_CATEGORY_CALL,      ZYDIS_CATEGORY_RET,
                             ZYDIS_CATEGORY_UNCOND_BR, ZYDIS_CATEGORY_SYSCALL,
                             ZYDIS_CATEGORY_INTERRUPT, ZYDIS_CATEGORY_CET};
  if (found.mnemonic == ZYDIS_MNEMONIC_CPUID) return Kind::cpuid;
  if (std::ranges::count(fixed, found.meta.category) > 0) return Kind::fixed;
  if (found.raw.imm[0].is_relative) {
    const int row = found.opcode_map == ZYDIS_OPCODE_MAP_0F ? 0x80 : 0x70;  // not LOOP or JRCXZ
    return (found.opcode & 0xf0) == row ? Kind::conditional_jump : Kind::fixed;
  }
  return (found.attributes & ZYDIS_ATTRIB_IS_RELATIVE) != 0 ? Kind::relative_address : Kind::plain;
}

Listing disassemble(ByteView code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  Listing listing{Places(code)};
  ZydisDecodedInstruction found;
  while (ZYAN_SUCCESS(
      ZydisDecoderDecodeInstruction(&decoder, nullptr, code.data(), code.size(), &found))) {
    const bool jumps = found.raw.imm[0].is_relative;
    const std::byte* const target =
        code.data() + found.length + (jumps ? found.raw.imm[0].value.s : found.raw.disp.value);
    listing.instructions.push_back({code.first(found.length), kind_of(found), target,
                                    found.raw.disp.offset,
                                    static_cast<std::uint8_t>(found.opcode & 0xf)});
    if (jumps) listing.jump_targets.insert(target);
    if (found.raw.disp.size == 32) {
      const bool is_relative = (found.attributes & ZYDIS_ATTRIB_IS_RELATIVE) != 0;
      listing.addresses.insert(
          is_relative ? target : reinterpret_cast<const std::byte*>(found.raw.disp.value));
    }
    listing.has_indirect_jump |= found.meta.category == ZYDIS_CATEGORY_UNCOND_BR && !jumps;
    code = code.subspan(found.length);
  }
  listing.undecoded = code;
  return listing;
}

// A table holds distances from its start, or addresses. Its length is unknown, and a false target
// only moves a site.
void add_targets_of_table(ByteView table, std::uintptr_t bias, Listing& listing) {
  constexpr std::size_t table_bytes_max = 8 * kibibyte;
  table = table.first(std::min(table.size(), table_bytes_max));
  for (std::size_t at = 0; at + sizeof(std::int32_t) <= table.size(); at += sizeof(std::int32_t)) {
    std::int32_t distance = 0;
    std::uintptr_t address = 0;
    std::memcpy(&distance, &table[at], sizeof distance);
    if (at + sizeof address <= table.size()) std::memcpy(&address, &table[at], sizeof address);
    listing.jump_targets.insert(table.data() + distance);
    listing.jump_targets.insert(reinterpret_cast<const std::byte*>(address + bias));
  }
}

// Any address that the function names may be a jump table's, or that of a label. A table that
// the loader fills in may still be empty.
void add_indirect_targets(const MappedFile& file, Listing& listing) {
  for (const Elf64_Rela& entry : file.relocations) {
    if (ELF64_R_TYPE(entry.r_info) == R_X86_64_RELATIVE)
      listing.jump_targets.insert(reinterpret_cast<const std::byte*>(file.bias + entry.r_addend));
  }
  for (const std::byte* address : listing.addresses) {
    listing.jump_targets.insert(address);
    for (const ByteView segment : file.segments) {
      if (address >= segment.data() && address < segment.data() + segment.size())
        add_targets_of_table(segment.subspan(address - segment.data()), file.bias, listing);
    }
  }
}

struct Window {
  std::size_t begin = 0, end = 0;
};

// Finds the instructions around a CPUID that a jump can replace. The window grows backwards first,
// because the instructions before CPUID set up its input, while the instruction after it is more
// often the target of a jump table. Instructions before `floor` are taken.
std::optional<Window> find_window(const Listing& listing, std::size_t cpuid, std::size_t floor) {
  const auto& all = listing.instructions;
  const auto is_target = [&](std::size_t index) {
    return listing.jump_targets.contains(all[index].bytes.data());
  };
  Window window{cpuid, cpuid + 1};
  for (std::size_t bytes = all[cpuid].bytes.size(); bytes < jump_bytes;) {
    if (window.begin > floor && all[window.begin - 1].kind != Kind::fixed &&
        !is_target(window.begin)) {
      bytes += all[--window.begin].bytes.size();
    } else if (window.end < all.size() && all[window.end].kind != Kind::fixed &&
               !is_target(window.end)) {
      bytes += all[window.end++].bytes.size();
    } else {
      return std::nullopt;
    }
  }
  return window;
}

// Assembly that was written by hand may lack unwind tables, and may keep its constants among its
// code.
bool is_surely_code(const Function& function, const Listing& listing, std::size_t index) {
  const auto is_padding = [](std::byte byte) { return byte == std::byte{}; };
  return listing.instructions[index].bytes.data() <
             function.code.data() + function.described_bytes ||
         listing.instructions.size() - index > convincing_instructions ||
         std::ranges::all_of(listing.undecoded, is_padding);
}

// .eh_frame_hdr, in the one encoding that linkers write. Places are relative to its start.
struct UnwindHeader {
  static constexpr std::array<std::uint8_t, 4> known_format{1, 0x1b, 0x03, 0x3b};

  std::array<std::uint8_t, 4> format;
  std::int32_t frames;
  std::uint32_t entry_count;
};

struct UnwindEntry {
  std::int32_t function, description;
};

std::span<const UnwindEntry> entries_of(const std::byte* table) {
  const auto* header = reinterpret_cast<const UnwindHeader*>(table);
  if (header == nullptr || header->format != UnwindHeader::known_format) return {};
  return {reinterpret_cast<const UnwindEntry*>(header + 1), header->entry_count};
}

std::size_t function_size(const std::byte* description) {
  constexpr std::size_t size_offset = 12;
  std::uint32_t size = 0;
  std::memcpy(&size, description + size_offset, sizeof size);
  return size;
}

Function function_around(const std::byte* place, ByteView code, const std::byte* table) {
  const auto entries = entries_of(table);
  const auto start_of = [table](const UnwindEntry& entry) { return table + entry.function; };
  const auto next = std::ranges::upper_bound(entries, place, {}, start_of);
  const std::byte* end = code.data() + code.size();
  if (next != entries.end()) end = std::min(end, start_of(*next));
  if (next == entries.begin() || start_of(next[-1]) < code.data()) return {{code.data(), end}};
  return {{start_of(next[-1]), end}, function_size(table + next[-1].description)};
}

// Empty if the function is not within `code`.
ByteView code_of(const UnwindEntry& entry, ByteView code, const std::byte* table) {
  const std::byte* const start = table + entry.function;
  const std::byte* const end = start + function_size(table + entry.description);
  return start < code.data() || end > code.data() + code.size() ? ByteView() : ByteView(start, end);
}

template <class Visit>
void decode_function(const UnwindEntry& entry, ByteView code, const std::byte* table, Visit visit) {
  const ByteView function = code_of(entry, code, table);
  const std::byte* next = function.data();
  const std::byte* const end = next + function.size();
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  for (ZydisDecodedInstruction found;
       ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(&decoder, nullptr, next, end - next, &found));
       next += found.length)
    visit(found);
}

// Fences and prefetches are in these sets too, and have no other encoding.
bool is_sse(const ZydisDecodedInstruction& found) {
  return (found.meta.isa_set == ZYDIS_ISA_SET_SSE || found.meta.isa_set == ZYDIS_ISA_SET_SSE2) &&
         found.meta.category != ZYDIS_CATEGORY_MISC;
}

}  // namespace

std::optional<std::vector<Site>> find_sites(const Function& function, const MappedFile& file) {
  Listing listing = disassemble(function.code);
  if (listing.has_indirect_jump &&
      std::ranges::count(listing.instructions, Kind::cpuid, &Instruction::kind) > 0)
    add_indirect_targets(file, listing);
  const std::size_t decoded_bytes = function.code.size() - listing.undecoded.size();
  const std::size_t code_bytes = std::min(function.described_bytes, function.code.size());
  if (find_opcode(function.code.first(code_bytes).subspan(std::min(decoded_bytes, code_bytes))))
    return std::nullopt;
  std::vector<Site> sites;
  const auto& all = listing.instructions;
  for (std::size_t index = 0, floor = 0; index < all.size(); ++index) {
    if (all[index].kind != Kind::cpuid || index < floor) continue;
    if (!is_surely_code(function, listing, index)) return std::nullopt;
    const std::optional<Window> window = find_window(listing, index, floor);
    if (!window) return std::nullopt;
    sites.emplace_back(all.data() + window->begin, all.data() + window->end);
    floor = window->end;
  }
  return sites;
}

std::set<std::string_view> find_instruction_sets(ByteView code, const std::byte* unwind_table) {
  Skimmer skimmer;
  for (const UnwindEntry& entry : entries_of(unwind_table)) {
    ByteView rest = skimmer.skip_to_cpuid(code_of(entry, code, unwind_table));
    while (rest.size() >= opcode.size() && std::ranges::equal(rest.first(opcode.size()), opcode))
      rest = skimmer.skip_to_cpuid(rest.subspan(opcode.size()));
  }
  return skimmer.instruction_sets();
}

// The functions that ask the CPU may come from the compiler's own library. A sample is enough.
bool is_compiled_for_avx(ByteView code, const std::byte* unwind_table) {
  constexpr std::size_t avx_per_sse_min = 10;
  constexpr std::size_t sample_bytes = mebibyte;
  const auto entries = entries_of(unwind_table);
  std::size_t avx_functions = 0;
  std::size_t sse_functions = 0;
  for (std::size_t i = 0; i < entries.size(); i += 1 + code.size() / sample_bytes) {
    const UnwindEntry& entry = entries[i];
    if (function_size(unwind_table + entry.description) > sample_bytes) continue;
    bool has_avx = false;
    bool has_sse = false;
    bool asks = false;
    decode_function(entry, code, unwind_table, [&](const ZydisDecodedInstruction& found) {
      has_avx |= found.encoding == ZYDIS_INSTRUCTION_ENCODING_VEX ||
                 found.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX;
      has_sse |= is_sse(found);
      asks |= found.mnemonic == ZYDIS_MNEMONIC_CPUID;
    });
    if (has_avx) ++avx_functions;
    if (has_sse && !has_avx && !asks) ++sse_functions;
  }
  return avx_functions > avx_per_sse_min * sse_functions;
}

std::vector<Function> find_candidates(ByteView code, const std::byte* unwind_table) {
  std::vector<Function> functions;
  Skimmer skimmer;
  for (ByteView rest = code; const std::byte* const place = find_opcode(rest);) {
    const Function function = function_around(place, code, unwind_table);
    if (find_opcode(skimmer.skip_to_cpuid(function.code)) != nullptr) functions.push_back(function);
    rest = {function.code.data() + function.code.size(), code.data() + code.size()};
  }
  return functions;
}

}  // namespace ferry::image
