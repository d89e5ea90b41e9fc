#include "image/threads/vector_registers.h"

#include <cpuid.h>
#include <elf.h>
#include <sys/uio.h>

#include <algorithm>

#include "image/trace/tracee.h"

namespace ferry::image {
namespace {

// Places in an XSAVE area, as ptrace gives it.
constexpr std::size_t legacy_bytes = 416;
constexpr std::size_t control_mask_offset = 28;
constexpr std::size_t supported_offset = 464;
constexpr std::size_t in_use_offset = 512;
constexpr std::size_t area_bytes_max = 32 * kibibyte;

constexpr std::uint64_t legacy_components = 0b11;
constexpr std::uint32_t components_max = 32;
constexpr std::uint32_t protection_keys = 9;

// The table is built once, because CPUID is slow under a hypervisor.
Range place_of(std::uint32_t component) {
  static const auto places = [] {
    std::array<Range, components_max> table;
    for (unsigned index = 2; index < components_max; ++index) {
      unsigned size = 0, offset = 0, unused = 0;
      __get_cpuid_count(0xd, index, &size, &offset, &unused, &unused);
      table[index] = {offset, size};
    }
    return table;
  }();
  return component < components_max ? places[component] : Range{};
}

// Without XSAVE there is only the FXSAVE area, which ends at `in_use_offset`.
bool has_xsave() {
  static const bool has = [] {
    unsigned features = 0, unused = 0;
    __get_cpuid(1, &unused, &unused, &features, &unused);
    return (features & bit_OSXSAVE) != 0;
  }();
  return has;
}

long register_set() {
  return has_xsave() ? NT_X86_XSTATE : NT_PRFPREG;
}

Result<Bytes> read_area(int thread) {
  Bytes area(area_bytes_max);
  iovec vector{area.data(), area.size()};
  FERRY_TRY(trace(PTRACE_GETREGSET, thread, register_set(), &vector));
  area.resize(vector.iov_len);
  return area;
}

std::uint64_t components_at(const Bytes& area, std::size_t offset) {
  std::uint64_t word = legacy_components;
  if (has_xsave()) std::memcpy(&word, &area.at(offset), sizeof word);
  return word;
}

}  // namespace

Result<VectorRegisters> capture_vector_registers(int thread) {
  const Bytes area = FERRY_TRY(read_area(thread));
  const std::uint64_t in_use = components_at(area, in_use_offset);
  VectorRegisters registers{Bytes(area.data(), &area[legacy_bytes])};
  for (std::uint32_t index = 2; index < components_max; ++index) {
    if ((in_use >> index & 1) == 0) continue;
    const ByteView bytes = std::span(area).subspan(place_of(index).start, place_of(index).size);
    // All zeros is the initial state of every component, so a CPU without the component loses
    // nothing.
    if (index != protection_keys && std::ranges::count(bytes, std::byte{}) == std::ssize(bytes))
      continue;
    registers.components.push_back({index, Bytes(bytes.begin(), bytes.end())});
  }
  return registers;
}

Result<> restore_vector_registers(int thread, const VectorRegisters& registers) {
  Bytes area = FERRY_TRY(read_area(thread));
  if (registers.legacy.size() != legacy_bytes) return fail("the image's registers are malformed");
  const auto control_mask = std::span(area).subspan(control_mask_offset, 4);
  const Bytes own_mask(control_mask.begin(), control_mask.end());
  std::ranges::copy(registers.legacy, area.begin());
  std::ranges::copy(own_mask, control_mask.begin());
  std::uint64_t in_use = legacy_components;
  for (const auto& [index, bytes] : registers.components) {
    const Range place = place_of(index);
    if (place.size == bytes.size() && !bytes.empty() &&
        (components_at(area, supported_offset) >> index & 1) != 0) {
      std::ranges::copy(bytes, &area[place.start]);
      in_use |= 1ULL << index;
      // Every thread has that component, and hardly any uses it.
    } else if (index != protection_keys) {
      return fail("a thread uses registers that this CPU lacks (XSAVE component {})", index);
    }
  }
  if (has_xsave()) std::memcpy(&area[in_use_offset], &in_use, sizeof in_use);
  iovec vector{area.data(), area.size()};
  return trace(PTRACE_SETREGSET, thread, register_set(), &vector);
}

}  // namespace ferry::image
