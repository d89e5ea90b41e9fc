// For a command on a host that does not see the launcher's record of the stores.
#pragma once

#include "agent/contact.h"

namespace ferry::cli {

// Waits until the launcher has dealt with the stores that these nodes could not bring home by
// themselves. False if one of them is still not at home by then, or by the limit.
bool await_holders(const agent::Contact& holders, Instant limit);

}  // namespace ferry::cli
