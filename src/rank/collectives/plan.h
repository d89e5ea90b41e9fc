// Which team does which part of a reduction. The order of its operations is given, and no roster
// changes it: a team computes the subtrees whose ranks are all its own.
#pragma once

#include <optional>

#include "rank/collectives/rounds.h"

namespace ferry::rank::collectives {

// The order for the elements from the previous section's end to this one's. Operands are ranks.
struct Section {
  std::size_t end_offset = SIZE_MAX;
  Tree tree;

  bool operator==(const Section&) const = default;
};
using Order = std::vector<Section>;

// For an arithmetic whose results do not depend on the order.
Order cheapest_order(const Roster& roster);

struct Plan {
  int partial_count() const { return first_partials.back(); }
  int partial_count_of(int team) const { return first_partials[team + 1] - first_partials[team]; }

  // Computes some bytes of one of this team's partial results. The operands, by place, point to the
  // same bytes of the inputs.
  Notes compute_partial(int number, std::span<const std::byte*> operands, std::size_t offset,
                        MutableByteView out) const;

  const Arithmetic* arithmetic = nullptr;
  std::vector<Order> partials;  // of this team; their operands are places
  std::vector<int>
      first_partials;  // for each team and the end: partial results are numbered by team
  Tree top;            // its operands are those numbers
  Rounds rounds;       // in which a short reduction on several teams computes `top`
};

// Nothing if several teams would have to follow several sections.
std::optional<Plan> make_plan(const Roster& roster, const Order& order,
                              const Arithmetic& arithmetic);

// The elements from the previous stage's end to this one's, which are reduced in a call of their
// own.
struct Stage {
  std::size_t end_offset = SIZE_MAX;
  Plan plan;
};
// With these, any roster can follow any order.
std::vector<Stage> make_stages(const Roster& roster, const Order& order,
                               const Arithmetic& arithmetic);

// Whether the union of all ranks' notes allows the result.
inline bool is_sure(Notes notes) {
  return (notes & note::for_library) == 0 && !float_modes_differ(notes);
}

}  // namespace ferry::rank::collectives
