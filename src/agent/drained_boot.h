// `ferry drain --here` also holds for the jobs that this host has left, and that would bring it
// back because it has rebooted. It has no way to reach them, so it leaves an empty file for this
// boot and network namespace.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "protocol/ids.h"

namespace ferry::agent {

// The file is in /run/lock, which some systems keep for root. /tmp may hang, so it stands in only
// where no job waits for the command. Fails if another user's file has the name.
Result<> note_drained_boot(bool may_use_disk);

// Leaves a note too, for the jobs that hold this host and have no agent on it.
void forget_drained_boot();
bool was_undrained_after(Duration time);  // as from unix_time()

constexpr std::string_view refusal_without_reboot = "it was drained, and has not rebooted since";

// For `ferry undrain NODE`. The drain still holds for other jobs, and a later one for all.
void exempt_from_drained_boot(JobId job);
bool is_boot_drained(JobId job);  // by root or by this user

// A container may hide the file from an agent, and ferry need not run outside it. These words run
// the command that follows them, unless the host is in a drained boot.
std::vector<std::string> unless_boot_is_drained();

}  // namespace ferry::agent
