// Asks a job how it is, and is quick about it even if some of its nodes are dead or cut off.
#pragma once

#include "cli/reach.h"
#include "protocol/status_messages.h"

namespace ferry::cli {

Result<protocol::tree::Overview> inquire(const Contact& contact);

}  // namespace ferry::cli
