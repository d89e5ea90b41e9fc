// Reductions of device memory. They work on copies in the host's memory, so each rank makes the
// same call whatever memory the others use, and the result has the same bits.
#pragma once

#include "rank/device_memory.h"
#include "rank/mpi/collective_calls/buffer.h"

namespace ferry::rank::mpi::collective_calls {

class HostCopy {
 public:
  // A buffer that is not on a device is used in place.
  HostCopy(const void* buffer, Address count, Handle type)
      : buffer_(static_cast<std::byte*>(const_cast<void*>(buffer))) {
    if (count <= 0 || !is_on_device(buffer)) return;
    Address lower_bound = 0;
    Address extent = 0;
    Address span = 0;
    if (FERRY_MPI(_Type_get_extent, library.handle(type), &lower_bound, &extent) != 0) return;
    FERRY_MPI(_Type_get_true_extent, library.handle(type), &first_, &span);
    first_ += std::min<Address>(0, (count - 1) * extent);
    copy_.resize((count - 1) * std::abs(extent) + span);
    copy_with_cuda(copy_.data(), buffer_ + first_, copy_.size());
  }

  void* get() { return copy_.empty() ? buffer_ : copy_.data() - first_; }

  void write_back() const {
    if (!copy_.empty()) copy_with_cuda(buffer_ + first_, copy_.data(), copy_.size());
  }

 private:
  std::byte* buffer_;
  Address first_ = 0;
  Bytes copy_;
};

struct Counts {
  Address in = 0;
  Address out = 0;
};

// `call` gets the two buffers in the host's memory.
int with_host_copies(const void* in, void* out, Handle type, Counts counts, auto call) {
  HostCopy input(in, counts.in, type);
  HostCopy output(out, in == in_place() ? counts.in : counts.out, type);
  const int status = call(input.get(), output.get());
  output.write_back();
  return status;
}

}  // namespace ferry::rank::mpi::collective_calls
