// Walks through machine code faster than the disassembler, which it asks only about
// instructions whose bytes before the constants it has not met before.
#pragma once

#include <array>
#include <set>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace ferry::image {

class Skimmer {
 public:
  // Returns the rest of `code`, from its first CPUID or from the first bytes that are no
  // instruction.
  ByteView skip_to_cpuid(ByteView code);

  // Of all the instructions that it has skipped, by Zydis's names.
  std::set<std::string_view> instruction_sets() const;

 private:
  // A trie. An entry is 0, the length of an instruction, or `first_link` plus the index of a node.
  using Node = std::array<std::uint16_t, 256>;
  static constexpr std::uint16_t first_link = 16;
  static constexpr std::size_t nodes_max = 32768;

  // Both return 0 if they find no instruction to skip.
  std::size_t recall_length(ByteView code) const;
  std::size_t decode_length(ByteView code);
  void remember(ByteView key, std::uint16_t length);

  std::vector<Node> nodes_{1};
  std::set<int> sets_;
};

}  // namespace ferry::image
