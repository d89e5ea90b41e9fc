// Finds files that two processes share on one machine. If such a file travelled, it would become
// two files.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/loss.h"
#include "image/files/file_decision.h"

namespace ferry::image {

// Each path as the process knows it, and where the host can reach that file.
using HostPaths = std::multimap<std::string, std::string>;

HostPaths open_for_writing(int pid);

// Looks for those that a process outside the tree of `pid` has open for writing, has noted, shares
// pages of while either may write, or reads while the tree writes. An error if there is one. Of the
// neighbours in `known`, only pages count: check_local_sharing() judges the rest.
Result<> check_unshared(int pid, const std::vector<File>& files,
                        std::span<const LocalSharing> known, const AcceptedLosses& accepted);

// Fills in File::obstacle for the files that may travel and that the user can write. Every move
// pays for this, so it looks only at the host's own processes.
Result<> mark_shared(int pid, FileList& list, const AcceptedLosses& accepted);

// Removes the paths that a process here has noted, has open or uses as its working directory. The
// host does not count, and neither do the processes with the scratch directory `ignored_scratch`.
// Nor do the notes in the directories `ignored_notes`.
// Nothing counts of the processes whose directories of notes are among `ignored_ranks`.
std::set<std::string> without_paths_in_use(std::set<std::string> paths, Inode ignored_scratch,
                                           const std::set<Inode>& ignored_notes = {},
                                           const std::set<Inode>& ignored_ranks = {});

}  // namespace ferry::image
