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

// Raw system calls and static programs leave no notes. So this syncs all that the host has mounted
// for writing. A file server that does not answer is an error only if data is waiting for it. A
// disk that fails is none, because a rank's local files have left with it.
enum class LocalDisks : bool { skip, sync };
Result<> sync_mounts(LocalDisks local_disks);

}  // namespace ferry::image
