// Topic::status: a command asks any agent how the job is.
#pragma once

#include "protocol/tree/messages.h"

namespace ferry::protocol {

struct StatusRequest {};

struct StatusReply {
  tree::Overview overview;
  bool from_root = false;  // otherwise it is the last that the agent had heard
};

}  // namespace ferry::protocol
