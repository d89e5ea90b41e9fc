// Output that waits for the launcher. A move shares its blocks, since a node whose memory is full
// has no room for a copy.
#pragma once

#include <array>
#include <deque>
#include <memory>

#include "base/stream.h"

namespace ferry::agent {

class Spool {
 public:
  void append(ByteView bytes);
  // Appends all of `other` without a copy. Another thread may then read this spool.
  void share(Spool& other);
  Bytes take(std::size_t bytes_max);
  void drop(std::size_t bytes_max);

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  Result<> write_to(Stream& stream) const;
  Result<> read_from(Stream& stream, std::uint64_t bytes_max);

 private:
  struct Block {
    std::shared_ptr<Bytes> bytes;
    std::size_t start = 0;
    bool is_shared = false;  // it then no longer grows
    ByteView view() const { return ByteView(*bytes).subspan(start); }
  };

  std::deque<Block> blocks_;
  std::size_t size_ = 0;
};

using Spools = std::array<Spool, 2>;  // standard output, standard error

}  // namespace ferry::agent
