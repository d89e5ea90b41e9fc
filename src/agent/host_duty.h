// How a process shows that its host must stay on, to whoever is about to say the opposite. The mark
// is an empty memfd with the reason in its name. So it ends with the process, can be read while
// that is stopped, and does not depend on any name or address of the host. A host is one network
// namespace of one boot, as for `ferry drain --here`.
//
// A process under another primary group, or in another container, cannot read that mark. So there
// is also a Unix socket, whose abstract name has a digest of the reason.
#pragma once

#include <sys/types.h>

#include <vector>

#include "base/fd.h"

namespace ferry::agent {

class HostDuty {
 public:
  // `reason` follows "must stay on: ". An empty one ends the duty.
  void set(const std::string& reason);

 private:
  std::string reason_;
  Fd mark_;
  Fd socket_;
};

// The reason of an agent whose node is open, or may open by itself.
std::string duty_of_node(const std::string& job, const std::string& node);

struct FoundDuty {
  uid_t user = 0;
  std::string reason;  // any user can make one up
};

// Those of this user's other processes, and for root of all. It reads all of /proc.
Result<std::vector<FoundDuty>> find_host_duties(const std::vector<std::string>& ignored = {});

std::uint64_t network_namespace_cookie();

}  // namespace ferry::agent
