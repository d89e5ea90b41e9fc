// MPI_Bsend and its kin. A message keeps its room until it is acknowledged, which a move can delay
// for any time, and most libraries fail at once on a full buffer. So ferry sends a copy of its own.
// The program's request, if it gets one, is that of an empty send that ends at once.
#include "rank/mpi/buffered_sends.h"

#include <atomic>
#include <cstring>
#include <utility>

#include "rank/mpi/one_sided/requests.h"
#include "rank/mpi/one_sided/windows.h"
#include "rank/mpi/send_copies.h"

namespace ferry::rank::mpi {
namespace {

using one_sided::find_in_library;
using one_sided::find_tool;

struct Constants {
  std::size_t handle_bytes = sizeof(Handle);
  int null_rank = 0;  // MPI_PROC_NULL
  Handle packed_type = 0;
  Handle self_communicator = 0;  // 0 where it is not needed
};

Constants find_constants() {
  if (one_sided::has_standard_abi())
    return {.null_rank = -3, .packed_type = 0x207, .self_communicator = 0x102};
  if (find_next_symbol("ompi_mpi_comm_world") == nullptr)
    return {sizeof(int), -1, 0x4c00'010f, 0x4400'0001};
  return {.null_rank = -2, .packed_type = find_next<Handle(int)>("PMPI_Type_f2c")(2)};
}

struct PersistentSend {
  Message message;
  // Never started. It keeps the message's datatype and communicator alive.
  Handle own_request = 0;
  Handle communicator_of_one = 0;  // of the program's request; 0 where none is needed
};

struct CommunicatorOfOne {
  Handle handle = 0;
  std::size_t users = 0;
};

struct BufferedSends {
  const Constants constants = find_constants();
  SendCopies copies{constants.packed_type};
  std::mutex mutex;
  std::map<Handle, PersistentSend> persistent;      // by the program's request
  std::map<Handle, CommunicatorOfOne> in_sessions;  // by the communicator of their users' messages
  std::atomic<bool> has_persistent = false;

  Handle handle_at(const void* place) const {
    Handle handle = 0;
    std::memcpy(&handle, place, constants.handle_bytes);
    return handle;
  }
};

bool is_taken_over = false;

// Null until a buffer is attached, or a persistent send is made. Never destroyed: the program may
// call MPI_Finalize from an exit handler.
std::atomic<BufferedSends*> in_use = nullptr;

BufferedSends& sends() {
  static BufferedSends& all = *(in_use = new BufferedSends);
  return all;
}

// The owner is a communicator, a session, or 0 for the process.
int note_attached(int status, Handle owner, const void* buffer, std::int64_t bytes) {
  if (status == 0 && is_taken_over) sends().copies.attach(sends().handle_at(&owner), buffer, bytes);
  return status;
}

int note_detached(int status, Handle owner) {
  if (status == 0 && in_use != nullptr) sends().copies.detach(sends().handle_at(&owner));
  return status;
}

std::optional<int> send_copy(const Message& message) {
  if (in_use == nullptr || message.peer == sends().constants.null_rank) return std::nullopt;
  return sends().copies.send(message);
}

std::optional<int> begin_copy(const Message& message, void* request) {
  const std::optional<int> status = send_copy(message);
  if (status != 0) return status;
  const Constants& constants = sends().constants;
  return FERRY_MPI(_Isend, message.buffer, 0, constants.packed_type, constants.null_rank,
                   message.tag, message.communicator, request);
}

// 0 in a program that uses only sessions, or has called MPI_Finalize. It has no MPI_COMM_SELF.
Handle common_communicator_of_one() {
  int is_finalized = 0;
  FERRY_MPI(_Finalized, &is_finalized);
  if (is_finalized != 0) return 0;
  static const Handle communicator = [] {
    int has_self = 0;
    Handle made = 0;
    FERRY_MPI(_Initialized, &has_self);
    if (has_self != 0) FERRY_MPI(_Comm_split, sends().constants.self_communicator, 0, 0, &made);
    return made;
  }();
  return communicator;
}

Handle new_communicator_of_one(Handle parent) {
  Handle all = 0;
  Handle own = 0;
  Handle info = 0;
  Handle handler = 0;
  Handle made = 0;
  int rank = 0;
  FERRY_MPI(_Comm_rank, parent, &rank);
  FERRY_MPI(_Comm_group, parent, &all);
  FERRY_MPI(_Group_incl, all, 1, &rank, &own);
  FERRY_MPI(_Info_create, &info);
  FERRY_MPI(_Comm_get_errhandler, parent, &handler);
  FERRY_MPI(_Comm_create_from_group, own, "ferry", info, handler, &made);
  FERRY_MPI(_Errhandler_free, &handler);
  FERRY_MPI(_Info_free, &info);
  FERRY_MPI(_Group_free, &own);
  FERRY_MPI(_Group_free, &all);
  return made;
}

// MPICH takes a persistent send to MPI_PROC_NULL for inactive even when it is started. So there the
// request sends an empty message to this rank, on this communicator.
Handle communicator_of_one_for(const Message& message) {
  if (sends().constants.self_communicator == 0) return 0;
  if (const Handle common = common_communicator_of_one()) return common;
  const std::scoped_lock lock(sends().mutex);
  CommunicatorOfOne& of_one = sends().in_sessions[message.communicator];
  if (of_one.users++ == 0) of_one.handle = new_communicator_of_one(message.communicator);
  return of_one.handle;
}

void release_communicator_of_one(const Message& message) {
  const std::scoped_lock lock(sends().mutex);
  const auto found = sends().in_sessions.find(message.communicator);
  if (found == sends().in_sessions.end() || --found->second.users > 0) return;
  FERRY_MPI(_Comm_free, &found->second.handle);
  sends().in_sessions.erase(found);
}

// The library has just made its own request.
int replace_persistent(int status, const Message& message, void* request) {
  if (status != 0 || !is_taken_over) return status;
  BufferedSends& all = sends();
  const Handle of_one = communicator_of_one_for(message);
  const PersistentSend send{message, all.handle_at(request), of_one};
  const Handle type = all.constants.packed_type;
  status = of_one != 0 ? FERRY_MPI(_Send_init, message.buffer, 0, type, 0, 0, of_one, request)
                       : FERRY_MPI(_Send_init, message.buffer, 0, type, all.constants.null_rank, 0,
                                   message.communicator, request);
  const std::scoped_lock lock(all.mutex);
  if (status == 0) all.persistent[all.handle_at(request)] = send;
  all.has_persistent = true;
  return status;
}

bool may_be_persistent(const void* requests) {
  return in_use != nullptr && sends().has_persistent && requests != nullptr;
}

std::optional<PersistentSend> find_persistent(const void* request, bool forget) {
  if (!may_be_persistent(request)) return std::nullopt;
  BufferedSends& all = sends();
  const std::scoped_lock lock(all.mutex);
  const auto found = all.persistent.find(all.handle_at(request));
  if (found == all.persistent.end()) return std::nullopt;
  const PersistentSend send = found->second;
  if (forget) all.persistent.erase(found);
  return send;
}

int send_buffered(const Message& message) {
  if (const std::optional<int> status = send_copy(message)) return *status;
  using Call = int(const void*, std::int64_t, Handle, int, int, Handle);
  static auto* const by_library = reinterpret_cast<Call*>(find_in_library("PMPI_Bsend_c"));
  const auto& [buffer, count, type, peer, tag, communicator] = message;
  return by_library(buffer, count, type, peer, tag, communicator);
}

int start(void* request) {
  const std::optional<PersistentSend> send = find_persistent(request, false);
  if (const int error = send ? send_buffered(send->message) : 0) return error;
  const int status = FERRY_MPI(_Start, request);
  if (!send || status != 0 || send->communicator_of_one == 0) return status;
  Status unused{};
  return FERRY_MPI(_Recv, &unused, 0, sends().constants.packed_type, 0, 0,
                   send->communicator_of_one, &unused);
}

int start_each(int count, void* requests) {
  int status = 0;
  for (int index = 0; index < count && status == 0; ++index)
    status = start(static_cast<std::byte*>(requests) + index * sends().constants.handle_bytes);
  return status;
}

void forget_persistent(const void* request) {
  std::optional<PersistentSend> send = find_persistent(request, true);
  if (!send) return;
  release_communicator_of_one(send->message);
  FERRY_MPI(_Request_free, &send->own_request);
}

int copy_no_attribute(Handle /*communicator*/, int /*key*/, void* /*state*/, void* /*value*/,
                      void* /*copy*/, int* is_copied) {
  return *is_copied = 0;
}

int end_sends(Handle /*communicator*/, int /*key*/, void* /*value*/, void* /*state*/) {
  if (in_use != nullptr) sends().copies.detach_all();
  return 0;
}

}  // namespace

void take_over_buffered_sends() {
  is_taken_over = true;
}

void await_buffered_sends(const void* communicator) {
  if (in_use == nullptr) return;
  sends().copies.await_sends(
      communicator != nullptr ? std::optional(sends().handle_at(communicator)) : std::nullopt);
}

// MPI_Finalize begins with the destructors of MPI_COMM_SELF's attributes, which may still send and
// receive. The oldest attribute's runs last.
void end_buffered_sends_at_finalize() {
  static bool is_arranged = false;
  if (!is_taken_over || std::exchange(is_arranged, true)) return;
  Handle self = find_constants().self_communicator;
  if (self == 0) self = find_next<Handle(int)>("PMPI_Comm_f2c")(1);
  int key = 0;
  FERRY_MPI(_Comm_create_keyval, copy_no_attribute, end_sends, &key, nullptr);
  FERRY_MPI(_Comm_set_attr, self, key, nullptr);
  FERRY_MPI(_Comm_free_keyval, &key);
}

// NOLINTBEGIN(bugprone-macro-parentheses): Count is a type

// With `_c`, the calls take large counts.
#define FERRY_WRAP_BUFFER(Owner, suffix, Count)                                          \
  FERRY_WRAP(Owner##_attach_buffer##suffix, (Handle owner, void* buffer, Count bytes),   \
             (owner, buffer, bytes),                                                     \
             return note_attached(next(owner, buffer, bytes), owner, buffer, bytes))     \
  FERRY_WRAP(Owner##_detach_buffer##suffix, (Handle owner, void** buffer, Count* bytes), \
             (owner, buffer, bytes), return note_detached(next(owner, buffer, bytes), owner))

#define FERRY_MESSAGE buffer, count, type, peer, tag, communicator
#define FERRY_MESSAGE_WITH(Count) \
  const void *buffer, Count count, Handle type, int peer, int tag, Handle communicator

#define FERRY_WRAP_ALL(suffix, Count)                                                              \
  FERRY_WRAP(Buffer_attach##suffix, (void* buffer, Count bytes), (buffer, bytes),                  \
             return note_attached(next(buffer, bytes), 0, buffer, bytes))                          \
  FERRY_WRAP(Buffer_detach##suffix, (void** buffer, Count* bytes), (buffer, bytes),                \
             return note_detached(next(buffer, bytes), 0))                                         \
  FERRY_WRAP_BUFFER(Comm, suffix, Count)                                                           \
  FERRY_WRAP_BUFFER(Session, suffix, Count)                                                        \
  FERRY_WRAP(Bsend##suffix, (FERRY_MESSAGE_WITH(Count)), (FERRY_MESSAGE),                          \
             const auto status = send_copy({FERRY_MESSAGE});                                       \
             return status ? *status : next(FERRY_MESSAGE))                                        \
  FERRY_WRAP(Ibsend##suffix, (FERRY_MESSAGE_WITH(Count), void* request), (FERRY_MESSAGE, request), \
             const auto status = begin_copy({FERRY_MESSAGE}, request);                             \
             return status ? *status : next(FERRY_MESSAGE, request))                               \
  FERRY_WRAP(Bsend_init##suffix, (FERRY_MESSAGE_WITH(Count), void* request),                       \
             (FERRY_MESSAGE, request),                                                             \
             return replace_persistent(next(FERRY_MESSAGE, request), {FERRY_MESSAGE}, request))

// NOLINTEND(bugprone-macro-parentheses)

FERRY_WRAP_ALL(, int)
FERRY_WRAP_ALL(_c, std::int64_t)

FERRY_WRAP(Start, (void* request), (request), return start(request))
FERRY_WRAP(Startall, (int count, void* requests), (count, requests),
           return may_be_persistent(requests) ? start_each(count, requests) : next(count, requests))
FERRY_WRAP(Request_free, (void* request), (request), forget_persistent(request);
           one_sided::prepare_to_free_request(request); return next(request))

}  // namespace ferry::rank::mpi
