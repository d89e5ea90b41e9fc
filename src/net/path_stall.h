// Tells that the connections on one path lose packets and deliver next to nothing. A reader that is
// slow or stopped loses none, and on a congested path some connections deliver.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace ferry::net {

class PathStall {
 public:
  void add(int socket) { sockets_.push_back(socket); }  // it must stay open

  // Call this at each interval. Returns how much longer the path has stalled of late than not.
  Duration sample(Duration interval);

 private:
  std::vector<int> sockets_;
  std::uint64_t acknowledged_bytes_ = 0;
  Duration stalled_for_{};
};

}  // namespace ferry::net
