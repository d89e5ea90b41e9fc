// The RDMA link's device, on libfabric. All that lies above a device is shared with verbs.
#pragma once

#include "link/fabric/settings.h"
#include "link/rdma/device.h"

namespace ferry::link::fabric {

// The driver for a value of --link other than tcp. `find_variable` must last as long as the driver.
std::unique_ptr<rdma::Driver> choose_driver(std::string_view link, FindVariable find_variable);

}  // namespace ferry::link::fabric
