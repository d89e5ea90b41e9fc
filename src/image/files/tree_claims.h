// Agents in two pid namespaces cannot read each other's arrival notices. So an arrival also claims
// the local trees in which it writes. A claim is the abstract name of a Unix socket that takes no
// connection, which all can read in /proc/net/unix.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/fd.h"

namespace ferry::image {

// Each claim ends with its socket. A tree need not exist yet.
std::vector<Fd> claim_trees(const std::set<std::string>& trees);

// One of these that an agent in another pid namespace has claimed.
std::optional<std::string> find_claimed_tree(const std::set<std::string>& trees);

}  // namespace ferry::image
