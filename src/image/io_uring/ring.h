// An io_uring that has no request under way, and nothing registered.
#pragma once

#include "image/trace/tracee.h"

namespace ferry::image {

struct IdleRing {
  std::uint32_t request_slots = 0;
  std::uint32_t completion_slots = 0;
  std::uint32_t served = 0;  // requests, modulo 2^32
  bool has_polling_thread = false;
  bool has_index_array = true;
  Bytes offsets;  // of the fields in `queues`, which differ between kernels
  Bytes queues;
  Bytes requests;
};

// These read the ring's fdinfo. The first fails if the ring has what no move can keep.
Result<> check_ring(std::string_view info);
bool has_requests_under_way(std::string_view info);

// Fails for what fdinfo does not show, and no move can keep. The ring may be in use.
Result<> check_hidden_state(int ring);

// For a ring whose processes are stopped.
Result<IdleRing> capture_ring(int ring);
Result<> check_no_registered_rings(Tracee& frozen);

// Whether one of the ring's latest requests, which stay in their slots, has named a file.
bool has_used_paths(const IdleRing& ring);

// The process makes the ring, so that it is charged for it and gets its polling thread. The result
// is its descriptor there.
Result<int> make_ring(Tracee& restore_target, const IdleRing& captured);

struct RingMapping {
  std::int32_t pid = 0;     // as the rank sees it
  std::int32_t number = 0;  // a descriptor of that process
  Range range;
  std::uint64_t offset = 0;
  std::int32_t protection = 0;
  std::vector<std::int32_t> advice;
};
Result<> check_within_ring(const IdleRing& ring, const RingMapping& mapping);
Result<> map_ring(Tracee& restore_target, const RingMapping& mapping);

}  // namespace ferry::image
