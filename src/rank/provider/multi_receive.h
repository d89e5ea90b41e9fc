// FI_MULTI_RECV: large buffers that untagged messages fill one after the other. One ordinary
// receive is posted at a time, on the unused part of the oldest buffer.
#pragma once

#include <rdma/fi_eq.h>

#include <deque>
#include <mutex>

#include "rank/endpoint.h"

namespace ferry::rank::provider {

class MultiReceive {
 public:
  // A buffer is given back when less than this is left of it.
  void set_minimum(std::size_t bytes) { minimum_bytes_ = bytes; }

  void add(MutableByteView buffer, void* context);
  bool cancel(void* context);

  // Takes the completion of the posted receive, whose context is this object, and posts the next.
  void complete(fi_cq_err_entry& entry);

 private:
  struct Buffer {
    MutableByteView unused;
    void* context = nullptr;
  };

  void post();

  std::mutex mutex_;
  std::deque<Buffer> buffers_;
  std::size_t minimum_bytes_ = 1;
};

}  // namespace ferry::rank::provider
