// Where ferry keeps a user's files if $FERRY_HOME is not set.
#pragma once

#include <string>

namespace ferry::agent {

std::string usual_ferry_home();  // ~/.ferry

// The usual one. On a host that mounts the home read-only it is /var/tmp/ferry-UID. The first call
// may wait a few seconds for the home's file server.
std::string default_ferry_home();

}  // namespace ferry::agent
