// The identifiers that all parts of a job share.
#pragma once

#include <cstdint>

namespace ferry {

using JobId = std::uint64_t;        // random
using Rank = std::uint32_t;         // in MPI_COMM_WORLD
using NodeId = std::uint32_t;       // index into JobSpec::nodes
using Epoch = std::uint64_t;        // how often a rank has moved
using Incarnation = std::uint64_t;  // random, drawn each time an agent joins a job

// How often another machine has taken a node's place. An agent has the generation of its machine in
// the top bits of its incarnation, so whoever knows of a replacement can refuse every agent of the
// old machine, even one that it has never heard of.
using Generation = std::uint16_t;
constexpr int random_incarnation_bits = 48;

constexpr Generation generation_of(Incarnation agent) {
  return static_cast<Generation>(agent >> random_incarnation_bits);
}
constexpr Incarnation make_incarnation(Generation generation, std::uint64_t random) {
  return Incarnation{generation} << random_incarnation_bits |
         random >> (64 - random_incarnation_bits);
}

// The launcher's address. While it is connected, messages are sent to it as to a node.
constexpr NodeId launcher_node = 0xffff'ffff;

// Where a rank runs. Of two locations, the one with the higher epoch is the newer.
struct Location {
  NodeId node = 0;
  Epoch epoch = 0;
  bool operator==(const Location&) const = default;
};

}  // namespace ferry
