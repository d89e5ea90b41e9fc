// What a destination must know of a process's memory while the process still runs.
#pragma once

#include "image/memory/mmap_base.h"

namespace ferry::image {

struct MemoryNeeds {
  MmapBase mmap_base;
};

}  // namespace ferry::image
