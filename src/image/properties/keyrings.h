// Keys stay in their node's kernel, and a process cannot read all of them. A rank uses the keyrings
// that its agent has from a login, on each node. It cannot move with keys of its own.
#pragma once

#include <map>

#include "base/loss.h"
#include "image/trace/tracee.h"

namespace ferry::image {

struct Key {
  std::string type;
  std::string name;
  std::size_t digest = 0;  // of its contents, if they can be read and are not a list of keys
};

using Keys = std::map<std::int32_t, Key>;

// This process's session keyring and user keyring, and what is in them at any depth.
Keys inherited_keys();

// For a stopped thread. `inherited` is from the time when the rank came to this host.
Result<> check_no_own_keys(Tracee& tracee, int thread, const Keys& inherited,
                           const AcceptedLosses& accepted);

// The kernel does not tell who has changed a key, so a change by anyone counts.
Result<> check_keys_unchanged(const Keys& inherited, const AcceptedLosses& accepted);

}  // namespace ferry::image
