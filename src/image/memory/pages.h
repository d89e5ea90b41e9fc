// The contents of memory, from one process straight into another. Pages that a file or a fresh
// mapping supplies anyway are not sent.
#pragma once

#include "image/memory/mappings.h"
#include "image/transfer.h"

namespace ferry::image {

// Both use all the streams at once, with a thread for each.
Result<> send_pages(int pid, const RemoteMemory& memory, const Layout& layout, Streams streams);
Result<> receive_pages(const RemoteMemory& memory, Streams streams);

}  // namespace ferry::image
