// Starting the one process that a keeper keeps.
#pragma once

#include "base/fd.h"
#include "image/keeper/orders.h"

namespace ferry::image::keeper {

struct Child {
  int pid = 0;
  Fd pidfd;  // only in namespaces
};

// Returns once the program has been executed, or the restore target sleeps. With the path of the
// host's /proc, the child gets the pid that it has there, in place of its Identity's.
Result<Child> start_child(const Orders& orders, std::vector<Fd> external_fds,
                          const std::optional<std::string>& host_proc);

}  // namespace ferry::image::keeper
