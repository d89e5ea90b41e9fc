// What a process that has ended has written outside the host's own disks. All these calls block.
#pragma once

#include "base/fd.h"
#include "image/files/file_decision.h"

namespace ferry::image {

// Keeps the notes of a process readable after its keeper has gone. Empty if it has none. This one
// does not block.
Fd hold_notes(int keeper_pid);

// Syncs its network file systems. Adds a file to `local` for each that it has written and that may
// be the host's own.
Result<> sync_exited_files(const Fd& notes, const std::string& working_directory, FileList& local);

// On another host: the devices of those files that it sees too.
std::vector<std::uint64_t> devices_seen_here(const FileList& local);

}  // namespace ferry::image
