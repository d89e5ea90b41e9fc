// Leads from a communicator's handle to ferry's state for it. That state is an attribute, so a new
// communicator that gets an old handle has none.
#include "rank/mpi/collective_calls/lifetime.h"

#include <atomic>
#include <tuple>
#include <utility>

#include "rank/mpi/collective_calls/communicator.h"
#include "rank/mpi/collective_calls/settings.h"
#include "rank/mpi/one_sided/communicators.h"
#include "rank/mpi/one_sided/datatypes.h"

namespace ferry::rank::mpi::collective_calls {
namespace {

// Not an attribute, since MPI_Finalize deletes those while the program's destructors still call
// MPI.
constinit std::atomic<Communicator*> world = nullptr;
int attribute_key = 0;

// A duplicate keeps the attribute's place among the program's, and gets a state of its own.
int copy_as_null(Handle /*old*/, int /*key*/, void* /*state*/, void* /*value*/, Communicator** copy,
                 int* is_copied) {
  std::tie(*copy, *is_copied) = std::pair(nullptr, 1);
  return 0;
}

int destroy(Handle /*communicator*/, int /*key*/, void* value, void* /*state*/) {
  delete static_cast<Communicator*>(value);
  return 0;
}

Communicator* attribute_of(Handle handle) {
  Communicator* found = nullptr;
  int is_set = 0;
  if (FERRY_MPI(_Comm_get_attr, handle, attribute_key, &found, &is_set) != 0 || found != nullptr)
    return found;
  if (one_sided::is_intercommunicator(handle) || one_sided::size_of(handle) == 1) return nullptr;
  FERRY_MPI(_Comm_set_attr, handle, attribute_key, found = new Communicator(handle));
  return found;
}

}  // namespace

void take_over(std::string_view version) {
  if (world != nullptr || !one_sided::take_over_windows()) return;
  if (one_sided::size_of(library.world) == 1) return;
  read_settings();
  one_sided::forget_datatypes_of_earlier_starts();
  is_intel_mpi = version.starts_with("Intel");
  FERRY_MPI(_Comm_create_keyval, copy_as_null, destroy, &attribute_key, nullptr);
  world = new Communicator(library.world);
}

void give_back() {
  world = nullptr;
}

void precede_attribute(std::uintptr_t communicator, int key) {
  if (key != attribute_key) Communicator::find(communicator);
}

void catch_up_on_polls() {
  if (world != nullptr) poll_if_owed();
}

Communicator* Communicator::find(Handle raw) {
  Communicator* const first = world.load(std::memory_order_acquire);
  const Handle handle = library.handle(raw);
  if (first == nullptr || first->handle == handle) return first;
  return one_sided::is_null_communicator(handle) ? nullptr : attribute_of(handle);
}

// Intel MPI cuts a collective's block short without a word.
int Communicator::report(const Outcome& outcome) const {
  if (!outcome.is_truncated || is_intel_mpi) return 0;
  FERRY_MPI(_Comm_call_errhandler, handle, library.errors.truncate);
  return library.errors.truncate;
}

}  // namespace ferry::rank::mpi::collective_calls
