// The versions that a copy of a root, or one from which it descends, has had at a move, other than
// those that left the first node. Ranks that are parted in that move get a duplicate of each. When
// the files go home, this list tells which duplicates are of files that have been removed since.
//
// Only the sizes and the times of modification count. To lose the list costs no file, so a fault
// in it bars no move and no return.
#pragma once

#include "image/local/record.h"
#include "image/local/walk.h"

namespace ferry::image::local {

FileStates read_seen(const StoredRoot& root);

// At the source, for ranks that may stay.
void note_seen(const StoredRoot& root, const Tree& tree);

// At the destination. Versions that are among the `known` are left out.
void note_seen(const StoredRoot& root, std::vector<StateChange> changes, const FileStates& known);

}  // namespace ferry::image::local
