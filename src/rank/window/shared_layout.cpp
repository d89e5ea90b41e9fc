#include "rank/window/shared_layout.h"

#include <algorithm>

#include "rank/group_memory.h"

namespace ferry::rank::window {

std::optional<SharedLayout> SharedLayout::of(std::span<const SharedPart> parts) {
  constexpr std::uint64_t bytes_max = std::uint64_t{1} << 56;
  SharedLayout layout{.bytes = parts.size() * sizeof(RegionHeader),
                      .alignment = GroupMemory::page_bytes};
  for (const SharedPart& part : parts)
    layout.alignment = std::max<std::uint64_t>(layout.alignment, part.alignment);
  const bool has_gaps = std::ranges::all_of(parts, &SharedPart::allows_gaps);
  for (const SharedPart& part : parts) {
    if (has_gaps || layout.offsets.empty()) layout.bytes += -layout.bytes % layout.alignment;
    if (part.bytes > bytes_max - layout.bytes) return std::nullopt;
    layout.offsets.push_back(layout.bytes);
    layout.bytes += part.bytes;
  }
  return layout;
}

std::vector<Region> SharedLayout::regions_at(std::byte* start) const {
  std::vector<Region> regions;
  regions.reserve(offsets.size());
  auto* header = reinterpret_cast<RegionHeader*>(start);
  for (const std::uint64_t offset : offsets)
    regions.push_back({header++, reinterpret_cast<std::uintptr_t>(start + offset)});
  return regions;
}

}  // namespace ferry::rank::window
