#pragma once

#include "image/memory/mappings.h"

namespace ferry::image {

// Java keeps its counters for jps and jstat in a file that it maps, locks and closes.
inline bool holds_java_counters(const Mapping& mapping, const File& file) {
  return mapping.file_writable && !file.networked &&
         (file.kind == FileKind::named || file.kind == FileKind::scratch) &&
         file.path.find("/hsperfdata_") != std::string::npos;
}

}  // namespace ferry::image
