#include "rank/provider/multi_receive.h"

#include <rdma/fi_errno.h>

#include <algorithm>

#include "rank/provider/info.h"

namespace ferry::rank::provider {

void MultiReceive::add(MutableByteView buffer, void* context) {
  const std::scoped_lock lock(mutex_);
  buffers_.push_back({buffer, context});
  if (buffers_.size() == 1) post();
}

// Returns whether the caller has to report the cancellation. For the oldest buffer it does not: the
// completion of the posted receive reports it.
bool MultiReceive::cancel(void* context) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::find_if(buffers_.begin(), buffers_.end(),
                                  [&](const Buffer& buffer) { return buffer.context == context; });
  if (found == buffers_.end()) return false;
  if (found == buffers_.begin()) {
    Endpoint::instance().cancel_receive(Lane::tagged, this);
    return false;
  }
  buffers_.erase(found);
  return true;
}

void MultiReceive::complete(fi_cq_err_entry& entry) {
  constexpr std::size_t alignment = 16;
  const std::scoped_lock lock(mutex_);
  Buffer& oldest = buffers_.front();
  entry.op_context = oldest.context;
  const std::size_t used = (entry.len + alignment - 1) / alignment * alignment;
  oldest.unused = oldest.unused.subspan(std::min(used, oldest.unused.size()));
  if (oldest.unused.size() < minimum_bytes_ || entry.err == FI_ECANCELED) {
    entry.flags |= FI_MULTI_RECV;
    buffers_.pop_front();
  }
  if (!buffers_.empty()) post();
}

void MultiReceive::post() {
  Endpoint::instance().receive(Lane::tagged, {.tag = untagged_bit, .is_standing = true},
                               buffers_.front().unused, this);
}

}  // namespace ferry::rank::provider
