// The network file systems that a process has written. It may have left dirty pages there in files
// that it has closed: only NFS and FUSE flush at a close, and not what is stored through a mapping.
#pragma once

#include "image/files/file_decision.h"

namespace ferry::image {

// A directory on each, as the host reaches it, for sync_file_systems(). That of a working directory
// counts too, because a static helper leaves no notes.
Result<std::set<std::string>> written_file_systems(int pid, const FileList& list);

// Only those that have a note in that directory, by their plain paths.
Result<std::set<std::string>> noted_file_systems(const std::string& notes);

}  // namespace ferry::image
