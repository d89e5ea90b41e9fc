// A call of one of MPI's four reductions, without its buffers.
#pragma once

#include "rank/mpi/collective_calls/buffer.h"

namespace ferry::rank::mpi::collective_calls {

struct Reduction {
  enum class Function : std::uint8_t {
    allreduce = 1,
    reduce,
    reduce_scatter_block,
    reduce_scatter
  };

  std::size_t bytes() const { return count * element_bytes; }
  bool scatters() const { return function >= Function::reduce_scatter_block; }
  // So it is in the libraries, and programs count on that.
  bool only_root_waits() const { return function == Function::reduce && bytes() <= 64 * kibibyte; }
  Call::Kind kind() const {
    return only_root_waits() ? Call::Kind::reduce_to_root : Call::Kind::reduce;
  }
  Call call_for(const void* in, void* out) const;
  bool is_taken_by(const Communicator& communicator,
                   const std::optional<collectives::Plan>& first_plan) const;

  Function function;
  Handle type;
  Handle operation;
  Address count = 0;  // of the input
  int root = 0;
  std::vector<Address> counts;  // of MPI_Reduce_scatter
  Address own_first = 0;        // the elements of the result that this rank gets
  Address own_count = 0;
  std::size_t element_bytes = 0;
  const collectives::Arithmetic* arithmetic = nullptr;
};

// Collective. Returns how many bytes of the input it has finished.
std::size_t run_stages(Communicator& communicator, const Call& whole,
                       std::span<const collectives::Stage> stages);

// Collective. The order in which the library adds in such a call, or an empty one if that cannot be
// learnt. It takes about as long as `calls_to_learn` calls.
collectives::Order learn_order(Communicator& communicator, const Roster& roster,
                               const Reduction& reduction);
std::uint64_t calls_to_learn(const Reduction& reduction);

// For learning, in tracing.cpp. The first makes the call in the library.
void call_library(const Communicator& communicator, const Reduction& reduction, const void* in,
                  void* out);
// Collective. The order in which the library applies an operation of the program's in such a call.
collectives::Order trace_order(const Communicator& communicator, Reduction reduction);

}  // namespace ferry::rank::mpi::collective_calls
