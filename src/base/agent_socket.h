// Where a rank's processes find the socket to their agent.
#pragma once

namespace ferry {

// Not a round number, which scripts choose for their locks, and below any descriptor limit.
constexpr int agent_socket_number = 113;

// Has the agent's wire_version, which the rank's library must share.
constexpr const char* wire_version_variable = "FERRY_WIRE_VERSION";

}  // namespace ferry
