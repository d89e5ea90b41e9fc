// A launcher that is told to stop its job exits within seconds, even if it reaches no node with a
// running rank, and the spares that have heard it leave the job. Each leaves the order with a
// `ferry watch` on its host, so that the order outlasts all but the last of those hosts.
#pragma once

#include "agent/contact.h"

namespace ferry::agent {

struct StopHandover {
  JobId job = 0;
  std::string key;
  std::vector<protocol::NodeSpec> nodes;
};

void hand_stop_over(const Contact& contact, Incarnation launcher);

}  // namespace ferry::agent
