// The id of a System V object is only a number until it is used. So a rank may know any that its
// node has, from a file or its environment, and on another node that id leads to a stranger's.
#pragma once

#include <string>

#include "base/loss.h"

namespace ferry::image {

struct UsableIpc {
  std::string table;   // names the kernel and its IPC namespace
  std::string object;  // one in it that the user may use, in words; empty if there is none
};

UsableIpc find_usable_ipc();

// At the destination. Nodes that share the table share its objects.
Result<> check_ipc_reachable(const UsableIpc& source, const AcceptedLosses& accepted);

}  // namespace ferry::image
