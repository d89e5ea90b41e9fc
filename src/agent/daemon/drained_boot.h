// `ferry drain --here` also holds for the jobs that this host has left, and that would bring it
// back because it has rebooted. It has no way to reach them, so it leaves an empty file for this
// boot and network namespace.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::agent {

// The file is in /run/lock, which some systems keep for root. /tmp may hang, so it stands in only
// where no job waits for the command. Fails if another user's file has the name.
Result<> note_drained_boot(bool may_use_disk);
void forget_drained_boot();

constexpr std::string_view refusal_without_reboot = "it was drained, and has not rebooted since";

bool is_boot_drained();  // by root or by this user

// A container may hide the file from an agent, and ferry need not run outside it. These words run
// the command that follows them, unless the host is in a drained boot.
std::vector<std::string> unless_boot_is_drained();

}  // namespace ferry::agent
