// Topic::launch: handing a job to agents, and asking whether they serve it.
#pragma once

#include <variant>

#include "protocol/job_spec.h"

namespace ferry::protocol {

// Answered by Serving.
struct Knock {};

struct Serving {
  bool this_job = false;
};

using LaunchRequest = std::variant<Knock>;
using LaunchReply = std::variant<Serving>;

}  // namespace ferry::protocol
