// What this agent tells the library of local files about the job.
#pragma once

#include "agent/context.h"
#include "image/local/scope.h"

namespace ferry::agent {

// A file of this agent's, such as its key or its log, which must not travel with a job. Call this
// before the agent serves any.
void keep_on_this_host(const std::string& path);

// `started` is the Unix time at which the rank began. This asks no disk.
image::local::Scope local_scope(const Context& context, Rank rank, Duration started,
                                const AcceptedLosses& accepted);

}  // namespace ferry::agent
