// An agent that is killed in a move may never be started again, so a keeper removes what it has
// built.
#pragma once

#include <span>

#include "image/keeper/orders.h"

namespace ferry::image::keeper {

// The working directory must be the host's root directory, and the mount namespace the keeper's
// own. A store that may be the only copy of its files stays.
void remove_unfinished(std::span<const GuardStore> stores);

}  // namespace ferry::image::keeper
