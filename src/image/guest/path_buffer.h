// Room for a path that is not on the stack, since a wrapper may run on a signal stack or in a small
// thread. Like notes.h, it takes no lock, calls no allocator and leaves errno alone.
#pragma once

#include <climits>
#include <cstddef>
#include <cstring>

namespace ferry::image {

class PathBuffer {
 public:
  static constexpr std::size_t bytes = PATH_MAX + 64;

  PathBuffer();  // holds an empty string
  PathBuffer(const PathBuffer& other) : PathBuffer() {
    std::memcpy(data_, other.data_, std::strlen(other.data_) + 1);
  }
  PathBuffer& operator=(const PathBuffer&) = delete;
  ~PathBuffer();

  char* data() const { return data_; }
  char& operator[](std::size_t index) const { return data_[index]; }

 private:
  char* data_ = nullptr;
};

}  // namespace ferry::image
