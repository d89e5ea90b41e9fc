// The dynamic loader knows a loaded library by its file's id. For a library that a process has
// brought along, that must be the id of the file that the loader finds here in its place. Otherwise
// dlopen by another path would load a second version beside it.
#pragma once

#include "image/files/file_decision.h"
#include "image/files/file_id.h"
#include "image/memory/mappings.h"

namespace ferry::image {

// What to store in the process's memory, and where.
using LibraryIds = std::vector<std::pair<Address, FileId>>;

// Call it while the loader of the stopped process still has the source's ids.
Result<LibraryIds> ids_for_carried_libraries(const RemoteMemory& memory,
                                             std::span<const Mapping> mappings,
                                             const FileList& list);

}  // namespace ferry::image
