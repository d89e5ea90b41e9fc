// The calls that read and write a window.
#include "rank/device_memory.h"
#include "rank/mpi/one_sided/datatypes.h"
#include "rank/mpi/one_sided/requests.h"
#include "rank/mpi/one_sided/windows.h"
#include "rank/window/float_mode.h"

namespace ferry::rank::mpi::one_sided {
namespace {

using window::Action;
using window::Operation;

struct Buffer {
  const void* address;
  Address count;
  Handle type;
};

// The target's side of a call.
struct Place {
  int rank;
  Address displacement;
  Address count;
  Handle type;
};

// Returns the error, if any.
int describe(const Buffer& buffer, window::Data& data) {
  const Handle type = library.handle(buffer.type);
  if (buffer.count < 0) return library.errors.count;
  if (buffer.count == 0) return 0;
  if (type == library.null_type || type == 0) return library.errors.type;
  require_host_memory(buffer.address, "in a one-sided call");
  data = {reinterpret_cast<std::uintptr_t>(buffer.address),
          static_cast<std::uint64_t>(buffer.count), &datatype_of(type)};
  return 0;
}

int check_target(OwnWindow& window, int rank) {
  if (rank == library.null_rank) return 0;
  if (!window.has_rank(rank)) return library.errors.rank;
  return window.may_access(rank) ? 0 : library.errors.sync;
}

int check_reduction(window::Access& access) {
  const Operation operation = access.action.operation;
  if (access.in_window.bytes() == 0) return 0;
  const window::Element element = access.action.element = access.in_window.type->element;
  if (element.has_reals()) access.action.argument = window::read_float_mode();
  if (operation >= Operation::replace || window::find_reduction(operation, element)) return 0;
  return element.kind == window::Element::Kind::unknown ? library.errors.type
                                                        : library.errors.operation;
}

// Every call but compare-and-swap is a special case of this function. The optional parameters are
// null if the call lacks them.
[[gnu::always_inline]] inline int access(OwnWindow& window, Action::Kind kind, Operation operation,
                                         const Buffer* operand, const Buffer* result,
                                         const Place& place, void* request) {
  window::Access access{{.kind = kind, .operation = operation, .displacement = place.displacement}};
  int error = describe({nullptr, place.count, place.type}, access.in_window);
  if (error == 0 && operand != nullptr) error = describe(*operand, access.operand);
  if (error == 0 && result != nullptr) error = describe(*result, access.result);
  if (error == 0 && kind == Action::Kind::accumulate) error = check_reduction(access);
  if (error == 0) error = check_target(window, place.rank);
  if (error != 0) return window.fail(error);
  if (request != nullptr) access.ticket = start_request(request);
  if (place.rank != library.null_rank) window.origin().access(place.rank, access);
  if (request != nullptr) await_if_unpolled(std::move(access.ticket), request);
  return 0;
}

int put(OwnWindow& window, const Buffer& operand, const Place& place, void* request = nullptr) {
  return access(window, Action::Kind::put, Operation::none, &operand, nullptr, place, request);
}

int get(OwnWindow& window, const Buffer& result, const Place& place, void* request = nullptr) {
  return access(window, Action::Kind::get, Operation::none, nullptr, &result, place, request);
}

int accumulate(OwnWindow& window, const Buffer& operand, const std::optional<Buffer>& result,
               const Place& place, Handle operation_handle, void* request = nullptr) {
  const std::optional<Operation> operation = operation_of(operation_handle);
  if (!operation) return window.fail(library.errors.operation);
  return access(window, Action::Kind::accumulate, *operation,
                operation == Operation::none ? nullptr : &operand, result ? &*result : nullptr,
                place, request);
}

// An operand this small is copied before access_piece() returns.
int compare_and_swap(OwnWindow& window, const void* value, const void* expected, void* result,
                     const Place& place) {
  constexpr std::size_t bytes_max = 32;
  window::Data data;
  int error = describe({result, 1, place.type}, data);
  if (error == 0 && (data.bytes() == 0 || data.bytes() > bytes_max || !data.is_contiguous()))
    error = library.errors.type;
  if (error == 0) error = check_target(window, place.rank);
  if (error != 0) return window.fail(error);
  if (place.rank == library.null_rank) return 0;
  const window::Run run{0, data.bytes()};
  std::array<std::byte, 2 * bytes_max> operand;
  const std::array parts{ByteView(static_cast<const std::byte*>(value), run.bytes),
                         ByteView(static_cast<const std::byte*>(expected), run.bytes)};
  window.origin().access_piece(
      place.rank, {.kind = Action::Kind::compare_and_swap, .displacement = place.displacement},
      {{&run, 1}, {operand.data(), concatenate(parts, operand.data())}, data.part(0, run.bytes)});
  return 0;
}

}  // namespace

// NOLINTNEXTLINE(bugprone-macro-parentheses): it declares parameters
#define FERRY_BUFFER(name, Count) void *name, Count name##_count, Handle name##_type
#define FERRY_PASS_BUFFER(name) name, name##_count, name##_type
#define FERRY_PLACE(Count) int rank, Address displacement, Count count, Handle type
#define FERRY_PASS_PLACE rank, displacement, count, type

// Defines the four calls under the given names. The optional argument is the name of a request.
#define FERRY_WRAP_ACCESSES(Count, Put, Get, Accumulate, Get_accumulate, ...)                     \
  FERRY_WRAP_WINDOW(                                                                              \
      Put,                                                                                        \
      (FERRY_BUFFER(from, Count), FERRY_PLACE(Count),                                             \
       Handle handle __VA_OPT__(, void*) __VA_ARGS__),                                            \
      (FERRY_PASS_BUFFER(from), FERRY_PASS_PLACE, handle __VA_OPT__(, ) __VA_ARGS__),             \
      (put(window, {FERRY_PASS_BUFFER(from)}, {FERRY_PASS_PLACE} __VA_OPT__(, ) __VA_ARGS__)))    \
  FERRY_WRAP_WINDOW(                                                                              \
      Get,                                                                                        \
      (FERRY_BUFFER(to, Count), FERRY_PLACE(Count),                                               \
       Handle handle __VA_OPT__(, void*) __VA_ARGS__),                                            \
      (FERRY_PASS_BUFFER(to), FERRY_PASS_PLACE, handle __VA_OPT__(, ) __VA_ARGS__),               \
      (get(window, {FERRY_PASS_BUFFER(to)}, {FERRY_PASS_PLACE} __VA_OPT__(, ) __VA_ARGS__)))      \
  FERRY_WRAP_WINDOW(                                                                              \
      Accumulate,                                                                                 \
      (FERRY_BUFFER(from, Count), FERRY_PLACE(Count), Handle operation,                           \
       Handle handle __VA_OPT__(, void*) __VA_ARGS__),                                            \
      (FERRY_PASS_BUFFER(from), FERRY_PASS_PLACE, operation, handle __VA_OPT__(, ) __VA_ARGS__),  \
      (accumulate(window, {FERRY_PASS_BUFFER(from)}, std::nullopt, {FERRY_PASS_PLACE},            \
                  operation __VA_OPT__(, ) __VA_ARGS__)))                                         \
  FERRY_WRAP_WINDOW(Get_accumulate,                                                               \
                    (FERRY_BUFFER(from, Count), FERRY_BUFFER(to, Count), FERRY_PLACE(Count),      \
                     Handle operation, Handle handle __VA_OPT__(, void*) __VA_ARGS__),            \
                    (FERRY_PASS_BUFFER(from), FERRY_PASS_BUFFER(to), FERRY_PASS_PLACE, operation, \
                     handle __VA_OPT__(, ) __VA_ARGS__),                                          \
                    (accumulate(window, {FERRY_PASS_BUFFER(from)}, Buffer{FERRY_PASS_BUFFER(to)}, \
                                {FERRY_PASS_PLACE}, operation __VA_OPT__(, ) __VA_ARGS__)))

FERRY_WRAP_ACCESSES(int, Put, Get, Accumulate, Get_accumulate)
FERRY_WRAP_ACCESSES(int, Rput, Rget, Raccumulate, Rget_accumulate, request)
FERRY_WRAP_ACCESSES(Address, Put_c, Get_c, Accumulate_c, Get_accumulate_c)
FERRY_WRAP_ACCESSES(Address, Rput_c, Rget_c, Raccumulate_c, Rget_accumulate_c, request)

FERRY_WRAP_WINDOW(Fetch_and_op,
                  (const void* from, void* to, Handle type, int rank, Address displacement,
                   Handle operation, Handle handle),
                  (from, to, type, rank, displacement, operation, handle),
                  (accumulate(window, {from, 1, type}, Buffer{to, 1, type},
                              {rank, displacement, 1, type}, operation)))

FERRY_WRAP_WINDOW(Compare_and_swap,
                  (const void* from, const void* expected, void* to, Handle type, int rank,
                   Address displacement, Handle handle),
                  (from, expected, to, type, rank, displacement, handle),
                  (compare_and_swap(window, from, expected, to, {rank, displacement, 1, type})))

}  // namespace ferry::rank::mpi::one_sided
