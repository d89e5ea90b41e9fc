// The operations of reductions. They also find out when a result could depend on more than the
// shape of the tree: on which of two operands comes first, or on which rank computes. The MPI
// library must then do the call.
#pragma once

#include <vector>

#include "rank/collectives/call.h"
#include "rank/window/reduction.h"

namespace ferry::rank::collectives {

struct Arithmetic {
  // Both return false if the MPI library's result could differ. `out` may be one of the operands.
  bool (*combine)(const std::byte* left, const std::byte* right, std::byte* out, std::size_t bytes);
  bool (*accepts)(ByteView result);
  std::size_t real_bytes;  // 0 for integers
  bool depends_on_order;
  bool is_always_sure = false;  // the MPI library never has to repeat a call
};

// Null if the MPI library must do such reductions.
const Arithmetic* find_arithmetic(window::Operation operation, window::Element element);

// A binary tree in postfix order. An entry is an operand's index, or `combine_two`. The larger of
// two subtrees comes first, so that few partial results are kept at once.
using Tree = std::vector<int>;
constexpr int combine_two = -1;

// Each operand has as many bytes as `out`, and does not overlap it. Returns note::for_library or 0.
// It raises no floating-point flag, and no trap.
Notes evaluate(const Arithmetic& arithmetic, const Tree& tree,
               std::span<const std::byte* const> operands, MutableByteView out);

// The calling thread's rounding and flushing, and whether the union of all ranks' shows a
// difference.
Notes note_float_mode();
bool float_modes_differ(Notes notes);

}  // namespace ferry::rank::collectives
