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

// A static program that the keeper's rank has started, or an empty text. This
// one does not block.
std::string noted_static_program(int keeper_pid);

// Raw system calls and static programs leave no notes. So this syncs every file server that the
// host has mounted for writing and that answers. With a `static_program` each must answer, and the
// host's own disks are synced too.
Result<> sync_mounts(const std::string& static_program);

}  // namespace ferry::image
