// The last page of a mapped file has bytes beyond the file's end. They are in no copy of the file,
// but a program can keep data there through a shared mapping.
#pragma once

#include "image/memory/mappings.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {

void capture_file_ends(const RemoteMemory& memory, Layout& layout, const std::vector<File>& files);

// The files must have their contents.
Result<> restore_file_ends(const RemoteMemory& memory, const Layout& layout);

}  // namespace ferry::image
