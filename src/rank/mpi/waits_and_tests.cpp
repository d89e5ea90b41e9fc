// Wraps the calls that wait or test, to tell the engine when they run. From the polls alone it
// could not tell one long wait from many short calls. Fortran calls the PMPI names.
#include <cstdint>

#include "rank/endpoint.h"
#include "rank/export.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

// These calls have at most six arguments. Each is an int or a pointer, and is passed in a register.
using Word = std::uintptr_t;
using Call = int(Word, Word, Word, Word, Word, Word);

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

FERRY_WRAP(MPI_Wait, [] {}, note_wait_returned)
FERRY_WRAP(MPI_Waitall, [] {}, note_wait_returned)
FERRY_WRAP(MPI_Waitany, [] {}, note_wait_returned)
FERRY_WRAP(MPI_Waitsome, [] {}, note_wait_returned)

FERRY_WRAP(MPI_Test, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Testall, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Testany, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Testsome, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Iprobe, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Improbe, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Parrived, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Request_get_status, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Request_get_status_all, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Request_get_status_any, note_test_entered, note_test_returned)
FERRY_WRAP(MPI_Request_get_status_some, note_test_entered, note_test_returned)

}  // namespace ferry::rank::mpi
