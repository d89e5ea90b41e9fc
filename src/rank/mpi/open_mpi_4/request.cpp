#include "rank/mpi/open_mpi_4/request.h"

#include <array>

#include "base/check.h"

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

constexpr std::size_t request_bytes_max = 384;

// Not for MPI_THREAD_MULTIPLE, where malloc's own caches do better than a lock.
std::array<void*, 256> spare_blocks;
std::size_t spare_count = 0;

}  // namespace

void* Request::operator new(std::size_t bytes) {
  FERRY_CHECK(bytes <= request_bytes_max);
  if (opal_using_threads() || spare_count == 0) return ::operator new(request_bytes_max);
  return spare_blocks[--spare_count];
}

void Request::operator delete(void* block) {
  if (opal_using_threads() || spare_count == spare_blocks.size()) return ::operator delete(block);
  spare_blocks[spare_count++] = block;
}

Request::Request(ompi_request_type_t type, ompi_mpi_object_t owner) {
  OBJ_CONSTRUCT(static_cast<ompi_request_t*>(this), ompi_request_t);
  OMPI_REQUEST_INIT(this, false);
  req_type = type;
  req_mpi_object = owner;
  req_status = ompi_status_empty;
  req_start = start_all;
  req_cancel = [](ompi_request_t* request, int) {
    static_cast<Request*>(request)->cancel();
    return MPI_SUCCESS;
  };
  req_free = [](ompi_request_t** request) {
    static_cast<Request*>(*request)->release();
    *request = MPI_REQUEST_NULL;
    return MPI_SUCCESS;
  };
}

Request::~Request() {
  OMPI_REQUEST_FINI(this);
  OBJ_DESTRUCT(static_cast<ompi_request_t*>(this));
}

void Request::make_persistent() {
  OMPI_REQUEST_INIT(this, true);
}

void Request::start() {
  references_.add(1);
  req_complete = REQUEST_PENDING;
  req_state = OMPI_REQUEST_ACTIVE;
  req_status = ompi_status_empty;
  begin();
}

int Request::start_all(std::size_t count, ompi_request_t** requests) {
  for (ompi_request_t* request : std::span(requests, count)) {
    if (request != nullptr && request->req_type == OMPI_REQUEST_PML) {
      static_cast<Request*>(request)->start();
    }
  }
  return MPI_SUCCESS;
}

void Request::finish() {
  if (on_end_) on_end_(req_status);
  ompi_request_complete(this, true);
  release();
}

int Request::wait_and_free(ompi_status_public_t* status) {
  // Open MPI would sleep until the thread that polls hands over a completion that is already here.
  if (opal_using_threads() && !REQUEST_COMPLETE(this)) progress();
  ompi_request_wait_completion(this);
  if (status != MPI_STATUS_IGNORE) OMPI_COPY_STATUS(status, req_status, false);
  const int error = req_status.MPI_ERROR;
  release();
  return error;
}

void Request::start_detached(std::function<void(const ompi_status_public_t&)> on_end) {
  on_end_ = std::move(on_end);
  start();
  release();
}

void Request::release() {
  if (references_.add(-1) == 0) delete this;
}

int progress() {
  // The array is not initialised, because that would be much of the cost of an empty poll.
  union Batch {
    Batch() {}
    std::array<Completion, 8> entries;
  } batch;
  const std::size_t count = messenger->poll(batch.entries);
  for (const Completion& completion : std::span(batch.entries.data(), count)) {
    if (completion.context != nullptr)
      static_cast<Listener*>(completion.context)->handle(completion);
  }
  return static_cast<int>(count);
}

}  // namespace ferry::rank::mpi::open_mpi_4
