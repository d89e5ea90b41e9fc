// Cuts a reduction's tree into the parts that a team, or a group of teams, can compute alone.
#pragma once

#include <algorithm>

#include "rank/collectives/arithmetic.h"

namespace ferry::rank::collectives {

// The entries of a tree from `begin` to `end`.
struct Subtree {
  static constexpr int mixed = -1;

  std::size_t begin;
  std::size_t end;
  int owner;
};

// The largest subtrees whose operands have one owner each, in the order of the tree.
inline std::vector<Subtree> cut_by_owner(const Tree& tree, std::span<const int> owner_of) {
  std::vector<Subtree> stack;
  std::vector<Subtree> found;
  for (std::size_t index = 0; index < tree.size(); ++index) {
    if (tree[index] != combine_two) {
      stack.push_back({index, index + 1, owner_of[tree[index]]});
      continue;
    }
    const Subtree right = stack.back();
    stack.pop_back();
    const Subtree left = stack.back();
    if (left.owner != right.owner) found.insert(found.end(), {left, right});
    stack.back() = {left.begin, index + 1, left.owner == right.owner ? left.owner : Subtree::mixed};
  }
  found.push_back(stack.back());
  std::erase_if(found, [](const Subtree& each) { return each.owner == Subtree::mixed; });
  std::ranges::sort(found, {}, &Subtree::begin);
  return found;
}

// The tree of `whole`, in which each of the `parts` that make it up is one operand. Those must be
// in the order of the tree. An owner's parts get the numbers from its entry in `next_numbers` on.
inline Tree tree_above(const Subtree& whole, std::span<const Subtree> parts,
                       std::span<int> next_numbers) {
  Tree tree;
  std::size_t copied = whole.begin;
  for (const auto& [begin, end, owner] : parts) {
    if (begin < whole.begin || end > whole.end) continue;
    tree.insert(tree.end(), begin - copied, combine_two);
    tree.push_back(next_numbers[owner]++);
    copied = end;
  }
  tree.insert(tree.end(), whole.end - copied, combine_two);
  return tree;
}

}  // namespace ferry::rank::collectives
