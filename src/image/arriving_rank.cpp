#include "image/arriving_rank.h"

#include <ranges>

namespace ferry::image {

ArrivingRank::ArrivingRank(HostResources host_resources) : host(std::move(host_resources)) {
  for (const StatePart& part : state_parts()) parts.push_back(part.at_destination(*this));
}

ArrivingRank::~ArrivingRank() {
  if (is_kept_) return;
  for (const auto& part : std::views::reverse(parts)) part->discard();
}

void ArrivingRank::keep() {
  if (std::exchange(is_kept_, true)) return;
  for (const auto& part : parts) part->keep();
}

Result<DestinationPart*> ArrivingRank::part_named(std::string_view name) const {
  const auto part = std::ranges::find(state_parts(), name, &StatePart::name);
  if (part != state_parts().end()) return parts.at(part - state_parts().begin()).get();
  return fail(
      "the destination's ferry cannot restore state of the kind '{}'; install the same build on "
      "all nodes",
      name);
}

Result<> ArrivingRank::hand_out(const Sections& sections,
                                Result<> (DestinationPart::*read)(ByteView)) const {
  for (const Section& section : sections) FERRY_TRY(part_named(section.part));
  if (!std::ranges::equal(sections, state_parts(), {}, &Section::part, &StatePart::name))
    return fail(
        "the source's ferry sends other kinds of state; install the same build on all nodes");
  for (std::size_t i = 0; i < parts.size(); ++i) FERRY_TRY((*parts[i].*read)(sections[i].bytes));
  return {};
}

Result<> ArrivingRank::for_each(const std::function<Result<>(RestoreTarget&, const Image&)>& step) {
  return tracer.run([&] { return tree.for_each(image, step); });
}

}  // namespace ferry::image
