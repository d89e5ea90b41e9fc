#include "image/cpuid/skimmer.h"

#include <Zydis/Zydis.h>

#include <utility>

namespace ferry::image {
namespace {

// Gives the bytes of an instruction one by one. It sets those bits of a VEX or EVEX prefix that
// only name registers, with which AVX-512 code would fill the trie.
class KeyReader {
 public:
  explicit KeyReader(std::byte first) {
    if (first == std::byte{0x62}) ignored_ = 0x0f78f000;
    if (first == std::byte{0xc4}) ignored_ = 0x0078e000;
    if (first == std::byte{0xc5}) ignored_ = 0x0000f800;
  }

  std::uint8_t next(std::byte byte) {
    return std::to_integer<std::uint8_t>(byte) | std::exchange(ignored_, ignored_ >> 8);
  }

 private:
  std::uint32_t ignored_ = 0;
};

}  // namespace

ByteView Skimmer::skip_to_cpuid(ByteView code) {
  for (;;) {
    std::size_t length = recall_length(code);
    if (length == 0) length = decode_length(code);
    if (length == 0 || length > code.size()) return code;
    code = code.subspan(length);
  }
}

std::set<std::string_view> Skimmer::instruction_sets() const {
  std::set<std::string_view> names;
  for (const int set : sets_) names.insert(ZydisISASetGetString(static_cast<ZydisISASet>(set)));
  return names;
}

inline std::size_t Skimmer::recall_length(ByteView code) const {
  if (code.empty()) return 0;
  KeyReader reader(code.front());
  const Node* const root = nodes_.data();
  const Node* node = root;
  for (const std::byte byte : code) {
    const std::uint16_t entry = (*node)[reader.next(byte)];
    if (entry < first_link) return entry;
    node = root + (entry - first_link);
  }
  return 0;
}

std::size_t Skimmer::decode_length(ByteView code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction found;
  if (!ZYAN_SUCCESS(
          ZydisDecoderDecodeInstruction(&decoder, nullptr, code.data(), code.size(), &found)) ||
      found.mnemonic == ZYDIS_MNEMONIC_CPUID)
    return 0;
  // Compilers use TZCNT for any CPU, since older ones take it for BSF.
  if (found.mnemonic != ZYDIS_MNEMONIC_TZCNT) sets_.insert(found.meta.isa_set);
  const std::size_t key_bytes = found.raw.disp.size != 0     ? found.raw.disp.offset
                                : found.raw.imm[0].size != 0 ? found.raw.imm[0].offset
                                                             : found.length;
  // 3DNow! has its opcode last.
  if (found.encoding != ZYDIS_INSTRUCTION_ENCODING_3DNOW)
    remember(code.first(key_bytes), found.length);
  return found.length;
}

void Skimmer::remember(ByteView key, std::uint16_t length) {
  KeyReader reader(key.front());
  std::size_t node = 0;
  for (const std::byte byte : key.first(key.size() - 1)) {
    const std::uint8_t index = reader.next(byte);
    if (nodes_[node][index] == 0 && nodes_.size() < nodes_max) {
      nodes_[node][index] = first_link + nodes_.size();
      nodes_.emplace_back();
    }
    if (nodes_[node][index] < first_link) return;
    node = nodes_[node][index] - first_link;
  }
  nodes_[node][reader.next(key.back())] = length;
}

}  // namespace ferry::image
