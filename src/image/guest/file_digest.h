#pragma once

#include <cstdint>

namespace ferry::image {

// What the host's file_digest() gives, or 0 if the file cannot be read. Like notes.h it takes no
// lock and nothing from the heap.
std::uint64_t digest_in_child(const char* path, std::uint64_t size);

}  // namespace ferry::image
