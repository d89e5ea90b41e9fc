// A library may take another algorithm for its own MPI_SUM than for an operation of the program's.
// So a traced order counts only once it has given the bits of that sum, on numbers that are chosen
// to make every rounding show.
#include <xmmintrin.h>

#include <cstring>
#include <utility>

#include "rank/mpi/collective_calls/reduction.h"

namespace ferry::rank::mpi::collective_calls {
namespace {

using collectives::Order;

// Each element of each trial is one sample.
Address trials_for(const Reduction& reduction) {
  constexpr Address samples_min = 256;
  return std::max<Address>(2, (samples_min + reduction.count - 1) / reduction.count);
}

// From 1 to 2, and the same at all ranks.
double random_real(std::uint64_t sample, std::uint64_t position) {
  std::uint64_t bits = (sample << 24 | position) * 0x9e37'79b9'7f4a'7c15;
  bits = (bits ^ bits >> 32) * 0x9e37'79b9'7f4a'7c15;
  return 1 + static_cast<double>((bits ^ bits >> 29) >> 12) * 0x1p-52;
}

// Neighbours in the tree nearly cancel. So no partial sum outgrows its terms, and hides their
// roundings. The division gives each term all its digits.
template <class Real>
void fill_with_samples(const Order& order, int rank, std::size_t trial, MutableByteView input) {
  std::size_t offset = 0;
  for (auto [end_offset, leaves] : order) {
    std::erase(leaves, collectives::combine_two);
    const std::size_t position = std::ranges::find(leaves, rank) - leaves.begin();
    for (; offset < std::min(end_offset, input.size()); offset += sizeof(Real)) {
      const std::size_t sample = trial * input.size() + offset;
      const auto term = static_cast<Real>(
          (random_real(sample, position + 1) - random_real(sample, position)) / 3);
      std::memcpy(&input[offset], &term, sizeof term);
    }
  }
}

// The trials must not depend on the program's rounding, nor raise its flags.
class PlainFloatMode {
 public:
  PlainFloatMode() { _mm_setcsr(_MM_MASK_MASK); }
  PlainFloatMode(const PlainFloatMode&) = delete;
  ~PlainFloatMode() { _mm_setcsr(before_); }

 private:
  const unsigned before_ = _mm_getcsr();
};

bool gives_librarys_sums(Communicator& communicator, const Roster& roster,
                         const Reduction& reduction, const Order& order) {
  if (!communicator.do_all_agree(!order.empty())) return false;
  if (!reduction.is_taken_by(communicator,
                             make_plan(communicator.first_roster(), order, *reduction.arithmetic)))
    return false;
  const std::vector stages = make_stages(roster, order, *reduction.arithmetic);
  const auto fill = reduction.arithmetic->real_bytes == sizeof(double) ? fill_with_samples<double>
                                                                       : fill_with_samples<float>;
  Bytes own(reduction.bytes());
  Bytes librarys(reduction.own_count * reduction.element_bytes);
  bool is_equal = true;
  for (Address trial = 0; trial < trials_for(reduction); ++trial) {
    fill(order, communicator.rank, trial, own);
    const bool is_in_place = trial % 2 == 1 && !reduction.scatters() && !librarys.empty();
    if (is_in_place) librarys = own;
    call_library(communicator, reduction, is_in_place ? in_place() : own.data(), librarys.data());
    const std::size_t finished =
        run_stages(communicator, reduction.call_for(own.data(), own.data()), stages);
    is_equal &= finished == own.size() && as_text(own).starts_with(as_text(librarys));
  }
  return communicator.do_all_agree(is_equal);
}

}  // namespace

std::uint64_t calls_to_learn(const Reduction& reduction) {
  return trials_for(reduction) + 4;
}

// MPICH sums a long MPI_Reduce in the order of its MPI_Allreduce, which no trace of the first
// shows.
Order learn_order(Communicator& communicator, const Roster& roster, const Reduction& reduction) {
  const PlainFloatMode mode;
  Reduction traced = reduction;
  while (true) {
    Order order = trace_order(communicator, traced);
    if (gives_librarys_sums(communicator, roster, reduction, order)) return order;
    if (std::exchange(traced.function, Reduction::Function::allreduce) !=
        Reduction::Function::reduce)
      return {};
    traced.own_count = traced.count;
  }
}

}  // namespace ferry::rank::mpi::collective_calls
