// An NFS client only hides a file that is removed while it is in use, under a name such as
// .nfs0123, and removes that at the last close. A process on another machine may have the file open
// too. So the destination opens that same file, and does not make a copy.
#pragma once

#include <optional>

#include "base/loss.h"
#include "image/files/directory_tree.h"
#include "image/files/nameless.h"

namespace ferry::image {

// Has this host hide the file under a name of its own, which outlasts the source's. Nothing if the
// file is not such a one, or if this host does not see it; it travels as a copy then.
Result<std::optional<NamelessFile>> adopt_hidden_file(const File& file, DirectoryTree& tree,
                                                      const AcceptedLosses& accepted);

}  // namespace ferry::image
