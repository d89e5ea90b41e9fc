// ferry adds reals only in the order that it has learnt from the library, for calls that the
// program repeats. The other operations that it knows give one result in any order.
#include "rank/mpi/collective_calls/reduction.h"

#include "rank/mpi/collective_calls/host_copies.h"
#include "rank/mpi/collective_calls/wrap.h"
#include "rank/mpi/one_sided/datatypes.h"

namespace ferry::rank::mpi::collective_calls {
namespace {

using collectives::Plan;
using collectives::Stage;
using Function = Reduction::Function;

// Open MPI compares MPI_OFFSET as unsigned, though C's type is signed.
window::Element as_library_compares(Handle type, Handle minimum_or_maximum,
                                    window::Operation operation, window::Element element) {
  using enum window::Element::Kind;
  if (operation > window::Operation::min ||
      element != window::Element{signed_integer, sizeof(std::int64_t)})
    return element;
  const std::int64_t negative = -1;
  std::int64_t chosen = 1;
  FERRY_MPI(_Reduce_local, &negative, &chosen, 1, type, minimum_or_maximum);
  return {(chosen < 0) == (operation == window::Operation::min) ? signed_integer : unsigned_integer,
          element.bytes};
}

bool find_arithmetic(Reduction& reduction) {
  const Handle type = library.handle(reduction.type);
  const std::optional<window::Operation> operation = one_sided::operation_of(reduction.operation);
  if (!operation || type == 0 || type == library.null_type) return false;
  const window::Datatype* const known = one_sided::find_predefined(type);
  if (known == nullptr) return false;
  reduction.element_bytes = known->bytes;
  reduction.arithmetic = collectives::find_arithmetic(
      *operation, as_library_compares(type, reduction.operation, *operation, known->element));
  return reduction.arithmetic != nullptr;
}

// That depends on the library's build and settings, so a call among no other ranks asks it.
bool tries_one_buffer_for_both(const Reduction& reduction) {
  Handle alone = 0;
  Handle handler = 0;
  if (FERRY_MPI(_Comm_split, library.self, 0, 0, &alone) != 0) return false;
  FERRY_MPI(_Comm_create_errhandler, +[] {}, &handler);
  FERRY_MPI(_Comm_set_errhandler, alone, handler);
  Bytes both(reduction.element_bytes);
  const int error = FERRY_MPI(_Reduce, both.data(), both.data(), 1, reduction.type,
                              reduction.operation, 0, alone);
  FERRY_MPI(_Errhandler_free, &handler);
  FERRY_MPI(_Comm_free, &alone);
  return error == 0;
}

// In the other reductions every rank has both buffers, and so all go to the library together.
bool library_takes_one_buffer_for_both(const Reduction& reduction) {
  if (reduction.function != Function::reduce) return false;
  static const bool takes = tries_one_buffer_for_both(reduction);
  return takes;
}

// Open MPI lets the two buffers be one in some calls.
bool has_valid_buffers(const Reduction& reduction, const void* in, const void* out) {
  if (in == nullptr) return false;
  if (reduction.own_count == 0 && !reduction.scatters()) return in != in_place();
  const bool may_alias =
      reduction.scatters() || (reduction.function == Function::allreduce && reduction.count == 1);
  if (reduction.own_count > 0 && out == nullptr) return false;
  if (reduction.own_count > 0 && in == out && !(library.is_open_mpi && may_alias) &&
      !library_takes_one_buffer_for_both(reduction))
    return false;
  return out != in_place() && (in != in_place() || out != nullptr);
}

KnownReduction& entry_for(KnownReductions& known, const Reduction& reduction) {
  constexpr std::size_t signatures_max = 256;
  Signature signature{reduction.arithmetic};
  if (reduction.arithmetic->depends_on_order) {
    signature = {reduction.arithmetic, static_cast<int>(reduction.function),
                 reduction.root,       reduction.element_bytes,
                 reduction.bytes(),    reduction.counts};
  }
  if (known.by_signature.size() == signatures_max) {
    if (std::erase_if(known.by_signature, [](const auto& entry) { return !entry.second.order; }) <
        signatures_max / 4)
      known.by_signature.clear();
  }
  return known.by_signature[std::move(signature)];
}

// A call is learnt early on credit, or once its own repeats have paid for that. So a program whose
// counts keep changing does not spend much of its time on learning.
bool is_time_to_learn(KnownReductions& known, const KnownReduction& entry,
                      const Reduction& reduction) {
  // Learning needs two buffers of the input's size.
  constexpr std::size_t learnt_bytes_max = 64 * mebibyte;
  constexpr int repeats_that_pay = 4;
  const auto call_cost = static_cast<std::int64_t>(1 + reduction.bytes() / (4 * kibibyte));
  known.learning_credit += call_cost;
  const std::uint64_t calls = calls_to_learn(reduction);
  if (entry.order || reduction.bytes() > learnt_bytes_max) return false;
  if (entry.calls < (known.learning_credit >= 0 ? calls / 2 : repeats_that_pay * calls))
    return false;
  known.learning_credit -= repeats_that_pay * call_cost * static_cast<std::int64_t>(calls);
  return true;
}

// Only the stages depend on where the ranks are now. The order does not, even if any would give the
// same result: it decides which operands meet, and so whether the library must repeat the call.
void update_stages(Communicator& communicator, const Roster& roster, const Reduction& reduction,
                   KnownReduction& entry) {
  if (reduction.arithmetic->depends_on_order) {
    if (is_time_to_learn(communicator.reductions, entry, reduction))
      entry.order = learn_order(communicator, roster, reduction);
  } else if (!entry.order) {
    entry.order = cheapest_order(communicator.first_roster());
  }
  if (entry.planned_roster == roster.id || !entry.order || entry.order->empty()) return;
  if (std::exchange(entry.planned_roster, roster.id) == 0)
    entry.first_plan = make_plan(communicator.first_roster(), *entry.order, *reduction.arithmetic);
  entry.stages = make_stages(roster, *entry.order, *reduction.arithmetic);
}

// The call for the input from `begin` to the stage's end.
Call call_of_stage(Call call, std::size_t begin, const Stage& stage) {
  const std::size_t end = std::min(stage.end_offset, call.in.bytes);
  const std::size_t out_end = call.out_offset + call.out.bytes;
  const std::size_t first = std::clamp(begin, call.out_offset, out_end);
  const std::size_t last = std::clamp(end, call.out_offset, out_end);
  call.in = {call.in.start + begin, end - begin, 1};
  call.out = {call.out.start + (first - call.out_offset), last - first, 1};
  call.out_offset = first - std::min(first, begin);
  call.plan = &stage.plan;
  return call;
}

// The library's order depends on the count, so it gets the whole input. What has been overwritten
// of that is no longer needed, since each element is reduced by itself.
int finish_in_library(const Call& call, std::size_t finished_bytes, auto next) {
  if (call.in.start != call.out.start) return next();
  const MutableByteView finished = call.out[0].first(
      std::min(call.out.bytes, finished_bytes - std::min(finished_bytes, call.out_offset)));
  const Bytes kept(finished.begin(), finished.end());
  std::ranges::fill(finished, std::byte{0});
  const int error = next();
  copy_bytes(kept, finished.data());
  return error;
}

Status reduce(Communicator& communicator, Reduction reduction, const void* in, void* out,
              auto next) {
  // Data that needs the library, such as NaNs, tends to stay.
  constexpr std::uint64_t calls_left_to_library = 4;
  if (reduction.count <= 0 || !find_arithmetic(reduction) || !has_valid_buffers(reduction, in, out))
    return {};
  // The library can repeat a call only if all ranks are still there.
  if (reduction.only_root_waits() && !reduction.arithmetic->is_always_sure) return {};

  const Roster* const roster = reduction.only_root_waits()
                                   ? communicator.begin_rooted_call()
                                   : communicator.begin_call_of_all(reduction.bytes());
  if (roster == nullptr) return {};
  KnownReduction& entry = entry_for(communicator.reductions, reduction);
  ++entry.calls;
  update_stages(communicator, *roster, reduction, entry);
  if (entry.calls <= entry.last_call_for_library ||
      !reduction.is_taken_by(communicator, entry.first_plan))
    return {};
  Call call = reduction.call_for(in == in_place() ? out : in, out);
  // No trial covers this, since it can crash MPICH. The other ranks may not be in place.
  if (reduction.scatters() && in == in_place()) call.notes |= collectives::note::for_library;
  const std::size_t finished_bytes = run_stages(communicator, call, entry.stages);
  if (finished_bytes == reduction.bytes()) return 0;
  entry.last_call_for_library = entry.calls + calls_left_to_library;
  return finish_in_library(call, finished_bytes, next);
}

Reduction for_all(Handle type, Handle operation, Address count) {
  return {.function = Function::allreduce,
          .type = type,
          .operation = operation,
          .count = count,
          .own_count = count};
}

// These three give a count of 0 for arguments that are wrong.
Reduction for_root(const Communicator& communicator, Handle type, Handle operation, Address count,
                   int root) {
  Reduction reduction{Function::reduce, type, operation, communicator.has_rank(root) ? count : 0,
                      root};
  reduction.own_count = root == communicator.rank ? count : 0;
  return reduction;
}

Reduction in_blocks(const Communicator& communicator, Handle type, Handle operation,
                    Address count) {
  return {Function::reduce_scatter_block, type, operation, count * communicator.size, 0, {},
          count * communicator.rank,      count};
}

Reduction in_uneven_blocks(const Communicator& communicator, Handle type, Handle operation,
                           Numbers counts) {
  Reduction reduction{Function::reduce_scatter, type, operation};
  for (int rank = 0; rank < communicator.size && !counts.is_null(); ++rank) {
    if (counts[rank] < 0) return {};
    if (rank == communicator.rank)
      std::tie(reduction.own_first, reduction.own_count) = std::pair(reduction.count, counts[rank]);
    reduction.count += reduction.counts.emplace_back(counts[rank]);
  }
  return reduction;
}

}  // namespace

Call Reduction::call_for(const void* in, void* out) const {
  return {.kind = kind(),
          .in = {static_cast<std::byte*>(const_cast<void*>(in)), bytes(), 1},
          .out = {static_cast<std::byte*>(out), own_count * element_bytes, 1},
          .root = root,
          .notes = arithmetic->real_bytes > 0 ? collectives::note_float_mode() : 0,
          .out_offset = own_first * element_bytes};
}

bool Reduction::is_taken_by(const Communicator& communicator,
                            const std::optional<Plan>& first_plan) const {
  return first_plan &&
         communicator.takes({.kind = kind(), .in = {.bytes = bytes()}, .plan = &*first_plan});
}

std::size_t run_stages(Communicator& communicator, const Call& whole,
                       std::span<const Stage> stages) {
  std::size_t finished = 0;
  for (const Stage& stage : stages) {
    finished += communicator.run(call_of_stage(whole, finished, stage)).bytes;
    if (finished < stage.end_offset) break;
  }
  return finished;
}

// NOLINTBEGIN(bugprone-macro-parentheses): the lists bring their own, and Count is a type

// `attempt` uses the variables `in` and `out`, so it gets the copies too.
#define FERRY_WRAP_WITH_COPIES(name, parameters, arguments, counts, attempt) \
  FERRY_WRAP(name, parameters, arguments,                                    \
             return in_host_memory(in, out, type, comm, [&] { return counts; }, [&] { attempt; }))

#define FERRY_WRAP_REDUCTION(name, parameters, arguments, counts, reduction)                      \
  FERRY_WRAP_WITH_COPIES(name, parameters, arguments, counts,                                     \
                         FERRY_TRY_COLLECTIVE(arguments, reduce(communicator, reduction, in, out, \
                                                                [&] { return next arguments; })))

#define FERRY_WRAP_SCAN(name)                                                                   \
  FERRY_WRAP_WITH_COPIES(                                                                       \
      name, (const void* in, void* out, int count, Handle type, Handle operation, Handle comm), \
      (in, out, count, type, operation, comm), counts_for_all(count),                           \
      return next(in, out, count, type, operation, comm))

#define FERRY_WRAP_REDUCTIONS(suffix, Count)                                                   \
  FERRY_WRAP_REDUCTION(                                                                        \
      Allreduce##suffix,                                                                       \
      (const void* in, void* out, Count count, Handle type, Handle operation, Handle comm),    \
      (in, out, count, type, operation, comm), counts_for_all(count),                          \
      for_all(type, operation, count))                                                         \
  FERRY_WRAP_REDUCTION(Reduce##suffix,                                                         \
                       (const void* in, void* out, Count count, Handle type, Handle operation, \
                        int root, Handle comm),                                                \
                       (in, out, count, type, operation, root, comm),                          \
                       counts_for_root(comm, count, root),                                     \
                       for_root(communicator, type, operation, count, root))                   \
  FERRY_WRAP_REDUCTION(                                                                        \
      Reduce_scatter_block##suffix,                                                            \
      (const void* in, void* out, Count count, Handle type, Handle operation, Handle comm),    \
      (in, out, count, type, operation, comm), counts_in_blocks(comm, count),                  \
      in_blocks(communicator, type, operation, count))                                         \
  FERRY_WRAP_REDUCTION(Reduce_scatter##suffix,                                                 \
                       (const void* in, void* out, const Count* counts, Handle type,           \
                        Handle operation, Handle comm),                                        \
                       (in, out, counts, type, operation, comm),                               \
                       counts_in_blocks(comm, Numbers(counts)),                                \
                       in_uneven_blocks(communicator, type, operation, Numbers(counts)))

// NOLINTEND(bugprone-macro-parentheses)

FERRY_WRAP_REDUCTIONS(, int)
FERRY_WRAP_REDUCTIONS(_c, Address)
FERRY_WRAP_SCAN(Scan)
FERRY_WRAP_SCAN(Exscan)

}  // namespace ferry::rank::mpi::collective_calls
