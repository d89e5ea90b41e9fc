// The flags of chattr that a copy can have: all but `a` and `i`, and those that only the file
// system sets.
#pragma once

#include "image/files/metadata.h"

namespace ferry::image {

// Zero if the file has none, is on a file server, or cannot be opened.
std::uint32_t read_flags(const std::string& path, const struct stat& status);

// Sets `a` and `i` as in Metadata::restrictions. After a failure, errno says why.
bool set_restrictions(const std::string& path, std::uint64_t restrictions);

// Before the first write: those that say how data is stored. apply_flags() reports a failure.
void prepare_flags(int descriptor, std::uint32_t wanted);

// A flag that says only how data is stored belongs to one kind of file system, so its loss is a
// warning.
Result<> apply_flags(const MetadataTarget& copy, std::uint32_t present, std::uint32_t wanted,
                     const MetadataPolicy& policy);

}  // namespace ferry::image
