// The namespaces that keep a process's pid, clocks, host name and scratch path the same everywhere.
#pragma once

#include "image/keeper/orders.h"

namespace ferry::image::keeper {

// The caller's next child is the init of new namespaces.
Result<> make_namespaces(const Identity& identity);

// Call this in that child.
Result<> set_up_namespaces(const Identity& identity, const ReadOnlyMounts& planned);

}  // namespace ferry::image::keeper
