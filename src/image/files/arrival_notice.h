// Shows the agents of other jobs where an arriving process works, until its own notes do. The
// notice is a file in its `guest_mount`, so whoever can read the notes can read it.
#pragma once

#include <optional>

#include "base/fd.h"

namespace ferry::image {

class ArrivalNotice {
 public:
  explicit ArrivalNotice(int restore_target);
  ArrivalNotice(const ArrivalNotice&) = delete;
  ~ArrivalNotice();

  Result<> post(ByteView local_use) const;

 private:
  Fd directory_;  // none if the process has no namespaces
};

std::optional<std::string> read_arrival_notice(int pid);

}  // namespace ferry::image
