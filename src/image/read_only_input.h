// Ranks cannot write what is `--same-everywhere` on a local disk. Each node has its own, and none
// travels, so a change would be lost in a move, or would spoil another node's input.
#pragma once

#include "base/declared_directories.h"
#include "image/files/mounts.h"
#include "image/keeper/read_only_mounts.h"

namespace ferry::image {

// Adds what is new, but no input that this host has from a file server. All nodes see each change
// there, so it stays writable on the server too.
void add_local_input(DeclaredDirectories& read_only, const DeclaredDirectories& more,
                     const Mounts& mounts);

// `mounts` are the host's that no other covers. The nearest declaration above a path counts.
keeper::ReadOnlyMounts plan_read_only(const DeclaredDirectories& declared, const Mounts& mounts);

// What the rank's table of mounts gains by them.
Mounts mounts_of(const keeper::ReadOnlyMounts& planned, const Mounts& mounts);

}  // namespace ferry::image
