// The process that answers the requests of keeper/privileged_requests.h.
#pragma once

#include "base/fd.h"

namespace ferry::image::privileged {

// Call this once the rank's own mounts are there.
Result<Fd> listen_for_requests();

// `last_pid` is the namespace's counter, opened before the user could cover it. The end of the
// namespace's init ends this process.
[[noreturn]] void serve(const Fd& listener, const Fd& last_pid, bool is_confined);

}  // namespace ferry::image::privileged
