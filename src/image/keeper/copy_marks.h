// Which copy of a moving rank gets its neighbours' signals, if a host has two. A sender has a
// shared flock on `guest_mount` from its look at these links until it has sent the signal.
#pragma once

namespace ferry::image::keeper {

// Other ranks find a copy only while it has this link. It goes before the source reads the old
// copy's signals for the last time.
constexpr const char* host_name_path = "/var/local/ferry-guest/host-name";

// A link that is equal for all ranks of a job.
constexpr const char* job_path = "/var/local/ferry-guest/job";

// A copy has this link until its host lets it run.
constexpr const char* unreleased_path = "/var/local/ferry-guest/unreleased";

}  // namespace ferry::image::keeper
