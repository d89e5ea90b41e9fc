// The collectives that only move data. Each function returns nothing if the call is the library's.
#include <climits>
#include <cstring>

#include "rank/mpi/collective_calls/buffer.h"
#include "rank/mpi/collective_calls/wrap.h"

namespace ferry::rank::mpi::collective_calls {
namespace {

namespace note = collectives::note;
using Kind = Call::Kind;

// Of a packed copy. The library needs none for some calls, so it gets those with more.
constexpr std::size_t copy_bytes_max = 8 * mebibyte;

bool is_affordable(const Buffer& buffer) {
  return !buffer.needs_copy() || buffer.all_bytes() <= copy_bytes_max;
}

// A rank knows only its own datatypes. `bytes` is the most that any rank's buffer can hold.
bool can_all_afford(Communicator& communicator, std::size_t bytes, const Buffer& first,
                    const Buffer& second) {
  return bytes <= copy_bytes_max ||
         communicator.do_all_agree(is_affordable(first) && is_affordable(second));
}

// Returns whether the block was too long.
bool copy_own_block(ByteView block, MutableByteView room) {
  if (!block.empty() && !room.empty())
    std::memmove(room.data(), block.data(), std::min(block.size(), room.size()));
  return block.size() > room.size();
}

int finish(Communicator& communicator, const Call& call, const Buffer& out, bool is_truncated) {
  Outcome outcome = communicator.run(call);
  out.unpack();
  outcome.is_truncated |= is_truncated;
  return communicator.report(outcome);
}

Status barrier(Communicator& communicator) {
  if (communicator.begin_call_of_all(0) == nullptr) return {};
  return communicator.report(communicator.run({}));
}

// A rank may lack either buffer. The root's own block is read first or written last, in case its
// buffers overlap.
Outcome run_with_data(Communicator& communicator, Call call, Buffer& in, Buffer& out) {
  call.in = in.open_and_pack();
  call.out = out.open_and_pack();
  const bool has_own_block = call.in.count > 0 && call.out.count > 0;
  const bool is_cut =
      has_own_block && call.kind == Kind::gather && copy_own_block(call.in[0], call.out[call.root]);
  Outcome outcome = communicator.run(call);
  outcome.is_truncated |= is_cut || (has_own_block && call.kind == Kind::scatter &&
                                     copy_own_block(call.in[call.root], call.out[0]));
  return outcome;
}

// Only the senders' lengths decide whether the ranks must first agree
// that they can afford the call. If so, a round with no data says that to the receivers.
Status run_rooted(Communicator& communicator, Call call, Buffer& in, Buffer& out) {
  call.roster = communicator.begin_rooted_call();
  if (call.roster == nullptr || !communicator.takes(call)) return {};
  const bool gathers = call.kind == Kind::gather;
  const bool is_root = call.root == communicator.rank;
  const bool is_long = in.all_bytes() * (gathers ? communicator.size : 1) > copy_bytes_max;
  if (is_root != gathers) call.notes = is_long ? note::asks_first : note::gives_data;
  const bool can_afford = is_affordable(in) && is_affordable(out);
  const bool has_data = call.notes == note::gives_data || (call.notes == 0 && can_afford);
  Outcome outcome = has_data ? run_with_data(communicator, call, in, out) : communicator.run(call);
  if ((outcome.notes & note::asks_first) != 0) {
    if ((outcome.notes & note::gives_data) != 0) Communicator::stop_for_mismatch();
    if (!communicator.do_all_agree(can_afford)) return {};
    outcome = run_with_data(communicator, call, in, out);
  } else if (!has_data) {
    Communicator::stop_for_mismatch();
  }
  out.unpack();
  if (call.kind == Kind::broadcast) communicator.end_broadcast(outcome.bytes);
  return communicator.report(outcome);
}

Status broadcast(Communicator& communicator, const Data& data, int root) {
  const bool is_root = root == communicator.rank;
  Buffer own(communicator, data, 1);
  Buffer none(communicator, data, 0);
  if (!own.is_valid() || own.all_bytes() == 0 || !communicator.has_rank(root)) return {};
  return run_rooted(communicator, {.kind = Kind::broadcast, .root = root}, is_root ? own : none,
                    is_root ? none : own);
}

// The two buffers of a gather or a scatter. MPICH lets a root give no block of its own, which is as
// if that were in place.
struct Rooted {
  Rooted(const Communicator& communicator, const Data& own_data, const Data& all_data, int root)
      : is_root(root == communicator.rank),
        is_in_place(is_root && (own_data.start == in_place() || own_data.count == 0)),
        own(communicator, own_data, is_in_place ? 0 : 1),
        all(communicator, all_data, is_root ? communicator.size : 0),
        is_for_library(!own.is_valid() || !all.is_valid() || !communicator.has_rank(root) ||
                       (is_in_place ? all : own).all_bytes() == 0) {}

  const bool is_root;
  const bool is_in_place;
  Buffer own;
  Buffer all;
  const bool is_for_library;
};

Status gather(Communicator& communicator, const Data& sent, const Data& received, int root) {
  Rooted buffers(communicator, sent, received, root);
  if (buffers.is_for_library) return {};
  return run_rooted(communicator, {.kind = Kind::gather, .root = root}, buffers.own, buffers.all);
}

Status scatter(Communicator& communicator, Data sent, const Data& received, int root) {
  sent.may_be_uncommitted = library.is_open_mpi;  // its MPI_Scatter checks neither datatype
  Rooted buffers(communicator, received, sent, root);
  if (buffers.is_for_library) return {};
  return run_rooted(communicator, {.kind = Kind::scatter, .root = root}, buffers.all, buffers.own);
}

Status allgather(Communicator& communicator, const Data& sent, const Data& received) {
  const bool is_in_place = sent.start == in_place();
  Buffer in(communicator, sent, is_in_place ? 0 : 1);
  Buffer out(communicator, received, communicator.size);
  const std::size_t bytes = out.all_bytes();
  if (!in.is_valid() || !out.is_valid() || bytes == 0) return {};
  Call call{Kind::allgather, communicator.begin_call_of_all(bytes)};
  if (call.roster == nullptr || !can_all_afford(communicator, bytes, in, out)) return {};
  call.out = out.open();
  if (!communicator.takes(call)) return {};
  if (in.all_bytes() < call.out[communicator.rank].size()) out.pack(communicator.rank);
  return finish(communicator, call, out,
                !is_in_place && copy_own_block(in.open_and_pack()[0], call.out[communicator.rank]));
}

// Some of Intel MPI's algorithms mistake one count for the other. So it gets equal counts, and the
// rank's own block packed.
Status allgather(Communicator& communicator, const Data& sent, const Data& received, auto next) {
  const Status status = allgather(communicator, sent, received);
  if (status || !is_intel_mpi || sent.count == received.count) return status;
  Buffer in(communicator, sent, 1);
  const Buffer room(communicator, received, 1);
  if (!in.is_valid() || !room.is_valid() || in.all_bytes() != room.all_bytes() ||
      in.all_bytes() == 0 || in.all_bytes() > INT_MAX)
    return {};
  Handle type = 0;
  FERRY_MPI(_Type_contiguous, static_cast<int>(room.type_bytes()), library.byte_type, &type);
  FERRY_MPI(_Type_commit, &type);
  const int error = next(in.open_and_pack().start, type);
  FERRY_MPI(_Type_free, &type);
  return error;
}

Status all_to_all(Communicator& communicator, const Data& sent, const Data& received) {
  Buffer in(communicator, sent.start == in_place() ? received : sent, communicator.size);
  Buffer out(communicator, received, communicator.size);
  const bool is_aliased = sent.start == received.start && !received.is_uneven;
  if (sent.start == in_place() || is_aliased) in.require_copy();
  const std::size_t known_bytes = received.is_uneven ? 0 : out.all_bytes();
  if (!in.is_valid() || !out.is_valid() || (known_bytes == 0 && !received.is_uneven)) return {};
  Call call{Kind::all_to_all, communicator.begin_call_of_all(known_bytes, communicator.size)};
  if (call.roster == nullptr ||
      !can_all_afford(communicator, received.is_uneven ? SIZE_MAX : known_bytes, in, out))
    return {};
  call.out = out.open_and_pack();
  if (!communicator.takes(call)) return {};
  call.in = in.open_and_pack();
  return finish(communicator, call, out,
                copy_own_block(call.in[communicator.rank], call.out[communicator.rank]));
}

// Open MPI takes a receive's datatype that is not committed, but its MPI_Unpack does not.
Data to_receive(Data data) {
  data.may_be_uncommitted = library.is_open_mpi;
  return data;
}

Data uneven(const void* start, Handle type, const auto* counts, const auto* displacements) {
  return {start, type, 0, true, Numbers(counts), Numbers(displacements)};
}

}  // namespace

FERRY_WRAP_COLLECTIVE(Barrier, (Handle comm), (comm), barrier(communicator))

// NOLINTBEGIN(bugprone-macro-parentheses): Count is a type

#define FERRY_BOTH_BUFFERS(Count) \
  const void *in, Count in_count, Handle in_type, void *out, Count out_count, Handle out_type
#define FERRY_WRAP_ROOTED(name, Count, function)                                       \
  FERRY_WRAP_COLLECTIVE(name, (FERRY_BOTH_BUFFERS(Count), int root, Handle comm),      \
                        (in, in_count, in_type, out, out_count, out_type, root, comm), \
                        function(communicator, Data{in, in_type, in_count},            \
                                 to_receive({out, out_type, out_count}), root))
#define FERRY_WRAP_UNROOTED(name, Count, function, ...)        \
  FERRY_WRAP_COLLECTIVE(                                       \
      name, (FERRY_BOTH_BUFFERS(Count), Handle comm),          \
      (in, in_count, in_type, out, out_count, out_type, comm), \
      function(communicator, Data{in, in_type, in_count},      \
               to_receive({out, out_type, out_count}) __VA_OPT__(, ) __VA_ARGS__))

// With `_c`, the calls take large counts. Ranks may mix the two forms in one collective.
#define FERRY_WRAP_DATA_CALLS(suffix, Count)                                                      \
  FERRY_WRAP_COLLECTIVE(                                                                          \
      Bcast##suffix, (void* start, Count count, Handle type, int root, Handle comm),              \
      (start, count, type, root, comm), broadcast(communicator, Data{start, type, count}, root))  \
  FERRY_WRAP_ROOTED(Gather##suffix, Count, gather)                                                \
  FERRY_WRAP_ROOTED(Scatter##suffix, Count, scatter)                                              \
  FERRY_WRAP_UNROOTED(Allgather##suffix, Count, allgather, ([&](const void* block, Handle type) { \
                        return next(block, out_count, type, out, out_count, out_type, comm);      \
                      }))                                                                         \
  FERRY_WRAP_UNROOTED(Alltoall##suffix, Count, all_to_all)                                        \
  FERRY_WRAP_COLLECTIVE(Allgatherv##suffix,                                                       \
                        (const void* in, Count count, Handle in_type, void* out,                  \
                         const Count* counts, const Count* places, Handle out_type, Handle comm), \
                        (in, count, in_type, out, counts, places, out_type, comm),                \
                        allgather(communicator, Data{in, in_type, count},                         \
                                  to_receive(uneven(out, out_type, counts, places))))             \
  FERRY_WRAP_COLLECTIVE(                                                                          \
      Alltoallv##suffix,                                                                          \
      (const void* in, const Count* in_counts, const Count* in_places, Handle in_type, void* out, \
       const Count* counts, const Count* places, Handle out_type, Handle comm),                   \
      (in, in_counts, in_places, in_type, out, counts, places, out_type, comm),                   \
      all_to_all(communicator, uneven(in, in_type, in_counts, in_places),                         \
                 uneven(out, out_type, counts, places)))

// NOLINTEND(bugprone-macro-parentheses)

FERRY_WRAP_DATA_CALLS(, int)
FERRY_WRAP_DATA_CALLS(_c, Address)

}  // namespace ferry::rank::mpi::collective_calls
