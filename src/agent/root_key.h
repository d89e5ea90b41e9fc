// A root key that the user keeps in a file.
#pragma once

#include "net/key.h"

namespace ferry::agent {

// An empty path means $FERRY_HOME/key. The file is not read if the network would see it.
Result<net::Key> read_root_key(const std::string& path);

// For a file with that path, which has no link in it, among the mounts of /proc/PID/mountinfo.
Result<> check_is_read_in_private(const std::string& path, std::string_view mountinfo);

}  // namespace ferry::agent
