// The keeper's way into its namespaces through ferry-privileged-keeper.
#pragma once

#include <span>

#include "image/keeper/orders.h"

namespace ferry::image::keeper {

// The keeper that then runs as the namespaces' init reads its orders here, and not from the host.
constexpr int forwarded_orders_fd = 5;

bool has_privileged_keeper();

// Returns only after an error. The descriptors follow the orders.
Result<> execute_privileged_keeper(const Orders& orders, std::vector<int> descriptors);

}  // namespace ferry::image::keeper
