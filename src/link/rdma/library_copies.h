// A move needs every mapped library at the destination, with the same contents. A node without RDMA
// may lack libibverbs, and ferry's own use of it must not keep a rank from going there. So ferry
// replaces the mappings of these libraries by anonymous copies, which move like any other memory.
#pragma once

#include <cstdint>
#include <set>

#include "base/loaded_objects.h"

namespace ferry::link::rdma {

// No other thread may be using the object.
void replace_by_copies(const Object& object);

// Its destructor replaces those parts of rdma-core that were loaded during its life. What the
// program had loaded stays as it is.
class LibraryCopies {
 public:
  LibraryCopies();
  LibraryCopies(const LibraryCopies&) = delete;
  ~LibraryCopies();

 private:
  std::set<std::uintptr_t> known_;  // load addresses
};

}  // namespace ferry::link::rdma
