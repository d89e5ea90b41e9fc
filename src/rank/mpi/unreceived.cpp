// MPICH and Intel MPI give a freed communicator's number to the next one, which would then get the
// messages that nobody had received. So those are dropped first.
#include <array>
#include <atomic>

#include "base/bytes.h"
#include "rank/endpoint.h"
#include "rank/export.h"
#include "rank/mpi/one_sided/windows.h"

namespace ferry::rank::mpi {
namespace {

using one_sided::Handle;
using one_sided::library;

// A persistent request or an attribute's destructor can still receive after MPI_Comm_free has
// begun.
std::atomic<bool> may_receive_later = false;

bool drop_one(int communicator) {
  constexpr int any_source = -2;
  constexpr int any_tag = -1;
  std::array<int, 8> status{};
  int found = 0;
  int message = 0;
  int bytes = 0;
  note_test_entered();  // so that the probe does not sleep
  FERRY_MPI(_Improbe, any_source, any_tag, communicator, &found, &message, status.data());
  note_test_returned();
  if (found == 0) return false;
  FERRY_MPI(_Get_count, status.data(), library.byte_type, &bytes);
  if (bytes < 0) return true;  // too long to count; the probe has taken it out of the queue
  Bytes buffer(bytes);
  return FERRY_MPI(_Mrecv, buffer.data(), bytes, library.byte_type, &message, status.data()) == 0;
}

void drop_unreceived(const int* communicator) {
  constexpr int null_communicator = 0x0400'0000;
  if (may_receive_later || !one_sided::take_over_windows() || library.is_open_mpi) return;
  if (communicator == nullptr || *communicator == null_communicator) return;
  while (drop_one(*communicator)) continue;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): the lists bring their own
#define FERRY_PRECEDE(name, parameters, arguments, statement)                 \
  FERRY_EXPORT int name parameters {                                          \
    static auto* const next =                                                 \
        reinterpret_cast<decltype(&name)>(one_sided::find_in_library(#name)); \
    statement;                                                                \
    return next arguments;                                                    \
  }
// NOLINTEND(bugprone-macro-parentheses)

// A register holds any of these arguments.
#define FERRY_NOTE_RECEIVE(name)                                               \
  FERRY_PRECEDE(name,                                                          \
                (void* buffer, Handle count, Handle type, int source, int tag, \
                 Handle communicator, void* request),                          \
                (buffer, count, type, source, tag, communicator, request),     \
                may_receive_later = true)
#define FERRY_NOTE_KEY(name)                                              \
  FERRY_PRECEDE(name, (void* copy, void* destroy, int* key, void* state), \
                (copy, destroy, key, state), if (destroy != nullptr) may_receive_later = true)
#define FERRY_WRAP_ALL(prefix)                                           \
  FERRY_PRECEDE(prefix##_Comm_free, (int* communicator), (communicator), \
                drop_unreceived(communicator))                           \
  FERRY_NOTE_RECEIVE(prefix##_Recv_init)                                 \
  FERRY_NOTE_RECEIVE(prefix##_Recv_init_c)                               \
  FERRY_NOTE_KEY(prefix##_Comm_create_keyval)                            \
  FERRY_NOTE_KEY(prefix##_Keyval_create)

FERRY_WRAP_ALL(MPI)
FERRY_WRAP_ALL(PMPI)

}  // namespace ferry::rank::mpi
