// `ferry drain --here` also holds for the jobs that this host has left, and that would bring it
// back because it has rebooted. It has no way to reach them, so it leaves an empty file for this
// boot.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace ferry::cli {

// The file is in /run/lock, which some systems keep for root. /tmp may hang, so it stands in only
// where no job waits for the command.
void note_drained_boot(bool may_use_disk);
void forget_drained_boot();

bool is_boot_drained();  // by root or by this user

// A container may hide the file from an agent, and ferry need not run outside it. These words run
// the command that follows them, unless the host is in a drained boot after `last_boot`.
std::vector<std::string> unless_boot_is_drained(std::uint64_t last_boot);

}  // namespace ferry::cli
