// Tells the user ahead of need that a drain would be refused, because no node has room for a group.
#pragma once

#include <span>

#include "protocol/job_spec.h"
#include "protocol/view.h"

namespace ferry::cli {

// Empty unless some node's ranks would fit on the others only if their group were parted.
std::string describe_need_to_part(std::span<const protocol::NodeSpec> specs,
                                  std::span<const protocol::NodeView> nodes);

// The same for a job that is about to start.
void warn_of_need_to_part(const protocol::JobSpec& spec);

}  // namespace ferry::cli
