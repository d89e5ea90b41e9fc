// io_uring_enter's wait for completions. A stop ends that wait, but the call reports EINTR only if
// it has submitted nothing and the ring has no completion at all.
#pragma once

#include "image/trace/tracee.h"

namespace ferry::image {

// Whether the thread has stopped at the end of such a call, which has hidden any interruption.
// If the wait was over anyway, then a second one ends at once.
bool may_have_left_ring_wait(const RemoteMemory& memory, const Registers& registers);

// Makes the call only wait when it is restarted, and then return `submitted` as it would have.
Result<> skip_submission(const RemoteMemory& memory, Registers& registers, std::uint64_t submitted);

}  // namespace ferry::image
