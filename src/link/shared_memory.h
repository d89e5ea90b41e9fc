// A mapping of a whole memfd that another process maps too. Children do not inherit it.
#pragma once

#include "base/fd.h"

namespace ferry::link {

class SharedMemory {
 public:
  static Result<SharedMemory> map(int memory);

  // Memory of this process alone, which no move reads. It must be gone before a freeze.
  static Result<SharedMemory> make_transient(std::size_t bytes);

  SharedMemory(SharedMemory&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  ~SharedMemory();

  MutableByteView bytes() const { return bytes_; }

 private:
  explicit SharedMemory(MutableByteView bytes) : bytes_(bytes) {}

  MutableByteView bytes_;
};

}  // namespace ferry::link
