// On XFS and btrfs, `cp` shares a file's blocks with its copy. So a group can have more bytes than
// its first node's disk holds as separate files.
#pragma once

#include "image/home/update.h"

namespace ferry::image::home {

bool has_clones(const RealFiles& real);

// As Supply::fetch, but of large files with equal contents it fetches one, and clones the others
// from that. Large files come a few at a time, and share each block that an earlier one has, or a
// file that has stayed on the node. Both calls block.
Result<std::string> fetch_as_clones(const Supply& supply, const Versions& versions,
                                    const RealFiles& real, const std::vector<std::string>& paths,
                                    const std::string& staging);

}  // namespace ferry::image::home
