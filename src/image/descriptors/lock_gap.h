// Some exclusive locks can be free for an instant while they change hosts: see lock_handover.h. To
// take one then, a process must have the file open.
#pragma once

#include "base/loss.h"
#include "image/descriptors/descriptor.h"
#include "image/host_survey.h"

namespace ferry::image {

// Fails if the descriptor of process `pid` has such a lock, and a process of this host that is no
// part of ferry or of a rank has the file open.
Result<> check_no_outsider_at_gap(int pid, const Descriptor& descriptor, HostSurvey& host,
                                  const AcceptedLosses& accepted);

}  // namespace ferry::image
