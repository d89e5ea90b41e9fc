// A HostOrder as bytes. The command and the agent may be of different releases, so a drain with
// only the usual options has a form that no release may change.
#pragma once

#include "agent/health/local_drain_socket.h"

namespace ferry::agent {

Bytes encode_host_order(const HostOrder& order);
Result<HostOrder> decode_host_order(ByteView bytes);

}  // namespace ferry::agent
