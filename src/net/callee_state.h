// What a failed call shows about the agent that was called. An error number does not tell: a
// firewall's ICMP gives those of a closed port and of a wrong key.
#pragma once

#include "base/refusal.h"

namespace ferry::net {

enum class CalleeState : std::uint8_t {
  unknown,    // it may be alive
  refusing,   // nothing listens at its port, unless a firewall sends the resets
  displaced,  // an agent with another key has its port
};

inline CalleeState judge_callee(const Error& error) {
  if (error.kind == ErrorKind::port_closed) return CalleeState::refusing;
  return error.kind == ErrorKind::wrong_key ? CalleeState::displaced : CalleeState::unknown;
}

inline bool is_refusal(const Error& error) {
  return judge_callee(error) == CalleeState::refusing;
}

}  // namespace ferry::net
