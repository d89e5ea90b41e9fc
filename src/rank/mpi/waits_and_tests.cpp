// Wraps the calls that wait or test, to tell the engine when they run. From the polls alone it
// could not tell one long wait from many short calls. Fortran calls the PMPI names.
#include <cstdint>

#include "rank/endpoint.h"
#include "rank/export.h"
#include "rank/mpi/collective_calls/lifetime.h"
#include "rank/mpi/mpich_waits.h"
#include "rank/mpi/one_sided/library.h"
#include "rank/pmi/placement.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

// These calls have at most six arguments. Each is an int or a pointer, and is passed in a register.
using Word = std::uintptr_t;
using Call = int(Word, Word, Word, Word, Word, Word);

bool open_mpi_has_threads() {
  static const bool* const has_threads =
      pmi::job_is_native() ? nullptr : find_next<bool>("ompi_mpi_thread_multiple");
  return has_threads != nullptr && *has_threads;
}

// Another thread may be waiting too, asleep within the library, where ferry does not see it.
void enter_wait(Rank sender = any_rank) {
  if (!open_mpi_has_threads() && !mpich_threads_may_compete()) note_wait_entered(sender);
}

// Open MPI's own waits for any request leave a count on the stack, which another thread may lower
// after the call has returned. The next wait then ends with nothing complete.
int poll_for_any(Word count, Word requests, Word index, Word status, Word /*none*/) {
  static auto* const test = find_next<int(Word, Word, Word, int*, Word)>("PMPI_Testany");
  for (int is_over = 0;;) {
    const int result = test(count, requests, index, &is_over, status);
    if (result != 0 || is_over != 0) return result;
  }
}

int poll_for_some(Word count, Word requests, Word completed, Word indices, Word statuses) {
  static auto* const test = find_next<int(Word, Word, Word, Word, Word)>("PMPI_Testsome");
  while (true) {
    const int result = test(count, requests, completed, indices, statuses);
    if (result != 0 || *reinterpret_cast<const int*>(completed) != 0) return result;
  }
}

void note_probe_entered() {
  collective_calls::catch_up_on_polls();
  note_test_entered();
}

void note_nothing() {}

void note_generalized_request_completed() {
  if (open_mpi_has_threads()) note_request_completed();
}

}  // namespace

#define FERRY_WRAP_NAME(name, note_entry, note_return)                    \
  FERRY_EXPORT int name(Word a, Word b, Word c, Word d, Word e, Word f) { \
    static Call* const original = find_next<Call>(#name);                 \
    note_entry();                                                         \
    const int result = original(a, b, c, d, e, f);                        \
    note_return();                                                        \
    return result;                                                        \
  }

#define FERRY_WRAP(name, note_entry, note_return) \
  FERRY_WRAP_NAME(name, note_entry, note_return)  \
  FERRY_WRAP_NAME(P##name, note_entry, note_return)

FERRY_WRAP(MPI_Wait, enter_wait, note_wait_returned)
FERRY_WRAP(MPI_Waitall, enter_wait, note_wait_returned)

// Open MPI 5 shows ferry none of its receives, so only the call tells whom it waits for.
#define FERRY_WRAP_RECEIVE(name)                                                                 \
  FERRY_EXPORT int name(Word a, Word b, Word c, int source, Word e, Word communicator, Word g) { \
    static auto* const original = find_next<decltype(name)>(#name);                              \
    const bool is_of_world = communicator == one_sided::library.world && source >= 0;            \
    enter_wait(is_of_world ? source : any_rank);                                                 \
    const int result = original(a, b, c, source, e, communicator, g);                            \
    note_receive_returned();                                                                     \
    return result;                                                                               \
  }

FERRY_WRAP_RECEIVE(MPI_Recv)
FERRY_WRAP_RECEIVE(PMPI_Recv)

// A profiling tool's wrapper is called as it is, and comes back here under the PMPI name.
#define FERRY_WRAP_WAIT_FOR_ANY(name, profiling_name, poll)                                       \
  FERRY_EXPORT int name(Word a, Word b, Word c, Word d, Word e, Word f) {                         \
    static Call* const original = find_next<Call>(#name);                                         \
    static const bool is_librarys = original == find_next<Call>(profiling_name);                  \
    const int result =                                                                            \
        is_librarys && open_mpi_has_threads() ? poll(a, b, c, d, e) : original(a, b, c, d, e, f); \
    note_wait_returned();                                                                         \
    return result;                                                                                \
  }

FERRY_WRAP_WAIT_FOR_ANY(MPI_Waitany, "PMPI_Waitany", poll_for_any)
FERRY_WRAP_WAIT_FOR_ANY(PMPI_Waitany, "PMPI_Waitany", poll_for_any)
FERRY_WRAP_WAIT_FOR_ANY(MPI_Waitsome, "PMPI_Waitsome", poll_for_some)
FERRY_WRAP_WAIT_FOR_ANY(PMPI_Waitsome, "PMPI_Waitsome", poll_for_some)

FERRY_WRAP(MPI_Grequest_complete, note_nothing, note_generalized_request_completed)

FERRY_WRAP(MPI_Test, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Testall, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Testany, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Testsome, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Iprobe, note_probe_entered, note_test_returned)
FERRY_WRAP(MPI_Improbe, note_probe_entered, note_test_returned)
FERRY_WRAP(MPI_Parrived, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Request_get_status, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Request_get_status_all, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Request_get_status_any, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Request_get_status_some, note_test_entered, note_test_returned)

}  // namespace ferry::rank::mpi
