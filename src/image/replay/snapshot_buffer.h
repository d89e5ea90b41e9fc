// A copy of a rank's pages in its host's own memory, while they go to the twin.
//
// Between two calls the memory is marked MADV_FREE. If memory runs short the kernel drops it, which
// spoils the twin, and kills nobody.
#pragma once

#include <memory>
#include <mutex>

#include "image/memory/ranges.h"

namespace ferry::image {

class SnapshotBuffer {
 public:
  SnapshotBuffer() = default;
  SnapshotBuffer(const SnapshotBuffer&) = delete;
  ~SnapshotBuffer();

  // Empties it. It allocates `expected_bytes` now, so that add() need not while the rank waits.
  Result<> reset(std::uint64_t capacity_bytes, std::uint64_t expected_bytes);

  // Copies as many pages of the stopped process as fit, on all CPUs. It leaves out a batch that it
  // cannot read.
  void add(const RemoteMemory& memory, const Ranges& pages);

  Ranges pages() const;

  // What some of pages() held at add(). They are joined in `scratch` if they lie apart.
  ByteView read(const Ranges& batch, Bytes& scratch) const;

 private:
  MutableByteView memory_;
  std::uint64_t allocated_bytes_ = 0;                  // unless the kernel has dropped them
  std::uint64_t used_bytes_ = 0;                       // at most the size of memory_
  std::vector<std::pair<Range, std::size_t>> places_;  // of the runs in memory_, by address
};

// Keeps the buffers of finished snapshots for the next, since allocating one costs as much as
// filling it. Any thread may use it.
class SnapshotBuffers {
 public:
  std::unique_ptr<SnapshotBuffer> take();
  void give_back(std::unique_ptr<SnapshotBuffer> buffer);

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<SnapshotBuffer>> idle_;
};

}  // namespace ferry::image
