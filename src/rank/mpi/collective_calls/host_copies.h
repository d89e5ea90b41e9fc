// Reductions of device memory. They work on copies in the host's memory, so each rank makes the
// same call whatever memory the others use, and the result has the same bits.
#pragma once

#include "rank/device_memory.h"
#include "rank/mpi/collective_calls/buffer.h"
#include "rank/mpi/one_sided/communicators.h"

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

inline Counts counts_for_all(Address count) {
  return {count, count};
}

// Between two groups, the root says MPI_ROOT and the others of its group say MPI_PROC_NULL.
inline Counts counts_for_root(Handle communicator, Address count, int root) {
  if (!one_sided::is_intercommunicator(communicator))
    return {count, root == one_sided::rank_in(communicator) ? count : 0};
  if (root == library.null_rank) return {};
  return root < 0 ? Counts{0, count} : Counts{count, 0};
}

// Between two groups too, the input has a block for each rank of the own one.
inline Counts counts_in_blocks(Handle communicator, Address count) {
  return {count * one_sided::size_of(communicator), count};
}

inline Counts counts_in_blocks(Handle communicator, Numbers counts) {
  if (counts.is_null()) return {};
  Address all = 0;
  for (int rank = one_sided::size_of(communicator); rank-- > 0;) all += counts[rank];
  return {all, counts[one_sided::rank_in(communicator)]};
}

// Sets `in` and `out` to buffers in the host's memory, and makes the call.
int in_host_memory(const void*& in, void*& out, Handle type, Handle communicator, auto find_counts,
                   auto call) {
  look_for_late_driver();
  if ((!is_on_device(in) && !is_on_device(out)) || !one_sided::take_over_windows() ||
      one_sided::is_null_communicator(communicator)) [[likely]]
    return call();
  const Counts counts = find_counts();
  HostCopy input(in, counts.in, type);
  HostCopy output(out, in == in_place() ? counts.in : counts.out, type);
  in = input.get();
  out = output.get();
  const int status = call();
  output.write_back();
  return status;
}

}  // namespace ferry::rank::mpi::collective_calls
