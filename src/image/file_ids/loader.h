// Updates the ids that the dynamic loader remembers for each library. With the source's ids, dlopen
// would load a library twice, or mistake a new library for a loaded one.
#pragma once

#include "image/file_ids/id_map.h"
#include "image/files/file_decision.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {

// The program's comes first.
Result<std::vector<Address>> list_link_maps(const RemoteMemory& memory, Address first);

std::string read_path(const RemoteMemory& memory, Address address);
std::optional<std::size_t> find_id_offset(const RemoteMemory& memory, std::span<const Address> maps,
                                          const FileList& list);

Result<> update_loader_ids(const RemoteMemory& memory, Address first_link_map, const FileList& list,
                           const std::vector<IdPair>& pairs);

}  // namespace ferry::image
