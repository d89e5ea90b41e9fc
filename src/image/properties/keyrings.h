// Keys stay in their node's kernel, and a process cannot read all of them. A rank uses the keyrings
// that its agent has from a login, on each node. It cannot move with keys of its own.
#pragma once

#include <set>

#include "base/loss.h"
#include "image/trace/tracee.h"

namespace ferry::image {

using KeyIds = std::set<std::int32_t>;

// This process's session keyring and user keyring, and what is in them.
KeyIds inherited_keys();

// For a stopped thread. `inherited` is from the time when the rank came to this host.
Result<> check_no_own_keys(Tracee& tracee, int thread, const KeyIds& inherited,
                           const AcceptedLosses& accepted);

}  // namespace ferry::image
