// The destination's part of files/listing_order.h.
#pragma once

#include "base/result.h"
#include "image/file_ids/id_map.h"
#include "image/local/copied_file.h"

namespace ferry::image {

long file_system_at(const std::string& path);  // as statfs numbers it; 0 if that fails

// Whether the kernel lists those of the names that the directory has in another order.
bool has_other_order(const std::string& path, std::span<const std::string_view> at_source);

// Once the process's notes have arrived. `at_source` gives the ids that it knows.
Result<> record_listing_order(int pid, std::span<const local::CopiedFile> copied,
                              const IdMap& at_source);

}  // namespace ferry::image
