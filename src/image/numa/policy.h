// The NUMA policy of a thread, from set_mempolicy(), or of a range of memory, from mbind().
#pragma once

#include <optional>

#include "base/loss.h"
#include "image/numa/topology.h"
#include "image/trace/calls.h"

namespace ferry::image {

struct NumaPolicy {
  std::int32_t mode = 0;  // with its flags; 0 is MPOL_DEFAULT
  std::vector<std::int32_t> nodes;

  int kind() const;  // the mode without its flags
  auto operator<=>(const NumaPolicy&) const = default;
};

// Such as "bind=0,1".
std::string describe(const NumaPolicy& policy);

// Adds a call that reads the policy at `address`, or else the thread's. A host that has no
// policies, or forbids the call, answers with the default.
class PolicyQuery {
 public:
  explicit PolicyQuery(Calls& calls, std::optional<Address> address = {});
  NumaPolicy answer(const Calls& calls) const;  // after the calls have run

 private:
  Address mode_;
  Address mask_;
};

Result<std::vector<NumaPolicy>> read_policies(Tracee& tracee, std::span<const Address> addresses);

struct TranslatedPolicy {
  NumaPolicy policy;
  bool is_equivalent = true;  // if false, the destination lacks nodes for it
};
TranslatedPolicy translate(const NumaPolicy& policy, const NodeMap& node_map);

// A program that has set a policy may set more, by the numbers of its earlier nodes. The kernel
// refuses one that names only absent nodes.
Result<> check_nodes_remain(const NumaPolicy& policy, const NodeMap& node_map,
                            const AcceptedLosses& accepted);

}  // namespace ferry::image
