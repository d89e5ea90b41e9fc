// Recognises outdated copies of a file that a process has changed. For example, a job script copies
// a restart file to every node, and a process then changes, replaces or removes its own node's
// copy. The process notes what that original was. If the destination's file still equals the
// original, it is treated as outdated, as if the process had moved there just before the change.
#pragma once

#include "image/files/closed.h"
#include "image/files/file_decision.h"

namespace ferry::image {

// At the source: the originals of those `files` that are written, and of files that it has removed.
Result<std::vector<Original>> list_originals(int pid, const std::vector<File>& files,
                                             NotesExtent extent);

// At the source: a file that a neighbour has changed, or may yet change, counts as written for its
// readers too, and has the same original. Otherwise they would go on with the destination's copy,
// which the neighbour's arrival replaces. Of several writers only the first has met that copy, so
// each gets the others' originals.
void add_changes_by(int neighbour_pid, FileList& list);

// Such a child does not prevent a move. Its parent's thread cannot be stopped until the child has
// done its work, and needs nothing more from the child after that.
bool is_digest_child(int pid);

// At the destination: adds this host's copies of the originals to the list's left copies, which
// an arrival replaces or removes. Leaves out those that another process here uses.
void add_copies_of_originals(FileList& list, DirectoryTree& tree, Inode own_scratch);

}  // namespace ferry::image
