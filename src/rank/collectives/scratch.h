// Bytes that a collective needs for a while. They are not cleared.
#pragma once

#include <memory_resource>

#include "base/bytes.h"

namespace ferry::rank::collectives {

class Scratch {
 public:
  Scratch(std::pmr::memory_resource& memory, std::size_t bytes)
      : memory_(memory),
        bytes_(bytes == 0 ? nullptr : static_cast<std::byte*>(memory.allocate(bytes)), bytes) {}
  Scratch(const Scratch&) = delete;
  ~Scratch() {
    if (!bytes_.empty()) memory_.deallocate(bytes_.data(), bytes_.size());
  }

  MutableByteView all() const { return bytes_; }
  std::byte* at(std::size_t offset) const { return bytes_.data() + offset; }

 private:
  std::pmr::memory_resource& memory_;
  const MutableByteView bytes_;
};

// As much of that part as the view has.
template <class View>
View piece_of(View view, std::size_t offset, std::size_t bytes) {
  offset = std::min(offset, view.size());
  return view.subspan(offset, std::min(bytes, view.size() - offset));
}

constexpr std::size_t cache_line_bytes = 64;

// Of `bytes`, so that `parts` such shares cover them. It is whole cache lines.
constexpr std::size_t share_of(std::size_t bytes, std::size_t parts) {
  return (bytes + parts * cache_line_bytes - 1) / (parts * cache_line_bytes) * cache_line_bytes;
}

}  // namespace ferry::rank::collectives
