// Where a rank's processes find the socket to their agent.
#pragma once

namespace ferry {

// Not a round number, which scripts choose for their locks, and below any descriptor limit.
constexpr int agent_socket_number = 113;

}  // namespace ferry
