// Memory that all ranks of a node share, with a box for each node that they send bundles to. A rank
// puts its frames into a box, and whichever rank comes first takes all that is there.
//
// No call waits for long. A rank that is stopped within one keeps that box from the others, who
// then send their frames without it.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "link/shared_memory.h"
#include "protocol/channel/frame.h"
#include "protocol/ids.h"

namespace ferry::link {

class Box {
 public:
  static constexpr std::size_t bytes_max = protocol::channel::bundle_bytes_max;

  // False if the bytes do not fit, or if another rank keeps the box.
  bool try_put(ByteView bytes);

  // It changes with each try_put(). It is 0 while the box is empty.
  std::uint64_t version() const { return filled_bytes_ == 0 ? 0 : puts_.load(); }

  // Empties the box if `take` returns true for its contents.
  template <class Take>
  void offer(Take take) {
    if (filled_bytes_ == 0 || !try_lock()) return;
    if (take(ByteView(bytes_).first(filled_bytes_)))
      filled_bytes_.store(0, std::memory_order_relaxed);
    unlock();
  }

 private:
  bool try_lock();
  void unlock() { is_locked_.store(false, std::memory_order_release); }

  // Apart from the bytes, since ranks that wait keep reading these.
  alignas(128) std::atomic<bool> is_locked_;
  std::atomic<std::uint32_t> filled_bytes_;
  std::atomic<std::uint64_t> puts_;
  alignas(128) std::array<std::byte, bytes_max> bytes_;
};

class Boxes {
 public:
  static Result<Fd> make_memory();
  static Result<Boxes> map(int memory);

  // Null if other nodes have all the boxes.
  Box* box_for(NodeId node);

 private:
  // A halo in three dimensions needs 26, and nodes that replace those take more.
  static constexpr std::size_t count = 64;
  struct Layout {
    std::array<std::atomic<NodeId>, count> nodes;  // one more than each box's node, or 0
    std::array<Box, count> boxes;
  };

  explicit Boxes(SharedMemory memory) : memory_(std::move(memory)) {}

  SharedMemory memory_;
};

}  // namespace ferry::link
