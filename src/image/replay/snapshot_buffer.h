// A copy of a rank's pages, kept in the rank's own address space while it goes to the twin.
//
// Once filled it is marked MADV_FREE. If memory runs short the kernel drops it, which spoils the
// twin, and does not kill the rank.
#pragma once

#include "image/memory/mappings.h"
#include "image/memory/page_stream.h"
#include "image/replay/remote_control.h"
#include "image/trace/tracee.h"

namespace ferry::image {

using HasRoom = std::function<bool(std::uint64_t bytes)>;

// Allocates the huge pages that hold an empty range of a running process.
Result<> allocate_ahead(const RemoteMemory& memory, Range range, const HasRoom& has_room);

class SnapshotBuffer {
 public:
  explicit SnapshotBuffer(std::uint64_t capacity);

  Range range() const { return range_; }

  // While the process runs, so that fill() need not. It ends early if `has_room` says no.
  Result<> allocate(const RemoteMemory& memory, std::uint64_t bytes, const HasRoom& has_room);

  // With the process stopped, on a Tracer's thread.
  Result<> fill(Tracee& tracee, const Layout& layout, const Ranges& pages, const HasRoom& has_room);

  // Gives the sender what those pages held at fill().
  Result<ByteView> read(PageSender& sender, const RemoteMemory& memory, const Ranges& batch) const;

 private:
  Address append_runs(const Ranges& runs);

  Range range_;
  std::uint64_t allocated_bytes_ = 0;              // by allocate()
  std::uint64_t used_bytes_ = 0;                   // at most range_.size
  std::vector<std::pair<Range, Address>> places_;  // of the runs in the buffer; sorted after fill()
};

}  // namespace ferry::image
