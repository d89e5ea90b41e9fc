#include "rank/mpi/one_sided/requests.h"

#include <unordered_set>

#include "rank/mutex.h"

namespace ferry::rank::mpi::one_sided {
namespace {

int fill_status(void* /*state*/, void* status) {
  FERRY_MPI(_Status_set_cancelled, status, 0);
  return FERRY_MPI(_Status_set_elements, status, library.byte_type, 0);
}

int free_nothing(void* /*state*/) {
  return 0;
}

int ignore_cancel(void* /*state*/, int /*has_ended*/) {
  return 0;
}

// A ticket ends within MPICH's progress, which holds a lock that completing a request takes. So
// the ticket only marks the request, and MPICH's poll of the request completes it.
struct PolledRequest {
  Handle handle = 0;
  std::atomic<bool> has_ended = false;
  bool is_completed = false;
};
using PolledState = std::shared_ptr<PolledRequest>;

PolledRequest& polled(void* state) {
  return **static_cast<PolledState*>(state);
}

constinit Mutex mutex;
constinit std::atomic<bool> has_polled_requests = false;

// Never destroyed: the program may use MPI in an exit handler.
std::unordered_set<Handle>& incomplete_requests() {
  static auto& all = *new std::unordered_set<Handle>;
  return all;
}

int complete_if_polled(Handle request) {
  if (const Lock lock(mutex); incomplete_requests().erase(request) == 0) return 0;
  return FERRY_MPI(_Grequest_complete, request);
}

// In MPI_Wait, MPICH calls only this and makes no progress itself.
int poll(void* state, void* /*status*/) {
  PolledRequest& request = polled(state);
  if (!request.has_ended) window::make_progress(window::Poll::never_sleeps);
  if (!request.has_ended || std::exchange(request.is_completed, true)) return 0;
  return complete_if_polled(request.handle);
}

int wait(int count, void** states, double /*timeout*/, void* status) {
  for (void* const state : std::span(states, count)) {
    window::progress_until([&] { return polled(state).has_ended.load(); });
    poll(state, status);
  }
  return 0;
}

int free_polled(void* state) {
  delete static_cast<PolledState*>(state);
  return 0;
}

window::Ticket start_polled_request(void* place) {
  const auto request = std::make_shared<PolledRequest>();
  FERRY_MPI(X_Grequest_start, fill_status, free_polled, ignore_cancel, poll, wait,
            new PolledState(request), &request->handle);
  library.store(request->handle, place);
  has_polled_requests.store(true, std::memory_order_relaxed);
  const Lock lock(mutex);
  incomplete_requests().insert(request->handle);
  return {request.get(), [request](const void*) { request->has_ended = true; }};
}

}  // namespace

Handle start_plain_request() {
  Handle request = 0;
  FERRY_MPI(_Grequest_start, fill_status, free_nothing, ignore_cancel, nullptr, &request);
  return request;
}

window::Ticket start_request(void* place) {
  if (library.abi == Abi::mpich) return start_polled_request(place);
  const Handle request = start_plain_request();
  library.store(request, place);
  if (library.abi == Abi::standard) return std::make_shared<char>();
  return {place, [request](const void*) { FERRY_MPI(_Grequest_complete, request); }};
}

void prepare_to_free_request(const void* place) {
  if (has_polled_requests && place != nullptr) complete_if_polled(library.load(place));
}

void await_if_unpolled(window::Ticket ticket, const void* place) {
  if (library.abi != Abi::standard) return;
  const std::weak_ptr copies = std::exchange(ticket, nullptr);
  window::progress_until([&] { return copies.expired(); });
  FERRY_MPI(_Grequest_complete, library.load(place));
}

}  // namespace ferry::rank::mpi::one_sided
