// A set of NUMA nodes as the kernel's calls take it.
#pragma once

#include <bitset>

#include "image/numa/topology.h"

namespace ferry::image {

constexpr int nodes_max = 1024;  // the kernel's own limit
using NodeMask = std::bitset<nodes_max>;

// The calls that set a policy count one bit more than they read.
constexpr std::uint64_t mask_bits_to_set = nodes_max + 1;

inline NodeMask mask_of(const Nodes& nodes) {
  NodeMask mask;
  for (const int node : nodes) {
    if (node >= 0 && node < nodes_max) mask.set(node);
  }
  return mask;
}

inline Nodes nodes_in(const NodeMask& mask) {
  Nodes nodes;
  for (int node = 0, count = static_cast<int>(mask.count()); std::ssize(nodes) < count; ++node) {
    if (mask[node]) nodes.insert(node);
  }
  return nodes;
}

}  // namespace ferry::image
