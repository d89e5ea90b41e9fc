// Updates the ids that the dynamic loader remembers for each library. With the source's ids, dlopen
// would load a library twice, or mistake a new library for a loaded one.
#pragma once

#include "image/file_ids/id_map.h"
#include "image/files/file_decision.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {

Result<> update_loader_ids(const RemoteMemory& memory, Address first_link_map, const FileList& list,
                           const std::vector<IdPair>& pairs);

}  // namespace ferry::image
