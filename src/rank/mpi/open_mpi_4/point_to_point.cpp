// Open MPI's point-to-point interface. Matching, order and flow control are the endpoint's.
#include <ompi/runtime/mpiruntime.h>

#include <limits>
#include <utility>

#include "rank/mpi/open_mpi_4/components.h"
#include "rank/mpi/open_mpi_4/pieces.h"
#include "rank/mpi/open_mpi_4/transfer.h"

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

using Communicator = ompi_communicator_t*;
using Datatype = ompi_datatype_t*;
using Mode = mca_pml_base_send_mode_t;
using Status = ompi_status_public_t;

int hand_out_started(Request* request, ompi_request_t** handle) {
  *handle = request;
  request->start();
  return MPI_SUCCESS;
}

int hand_out_persistent(Request* request, ompi_request_t** handle) {
  *handle = request;
  request->make_persistent();
  return MPI_SUCCESS;
}

int run(Request* request, Status* status) {
  request->start();
  return request->wait_and_free(status);
}

// Most sends need no request.
bool sent_at_once(const Envelope& to, const Data& data, Mode mode) {
  return mode != MCA_PML_BASE_SEND_SYNCHRONOUS && data.contiguous() &&
         messenger->try_inject(to.label(), data.in_place());
}

int send(const void* buffer, std::size_t count, Datatype type, int peer, int tag, Mode mode,
         Communicator communicator) {
  const Envelope to{communicator, peer, tag};
  const Data data{buffer, count, type};
  if (sent_at_once(to, data, mode)) return MPI_SUCCESS;
  return run(new Send(to, data, mode), MPI_STATUS_IGNORE);
}

int start_send(const void* buffer, std::size_t count, Datatype type, int peer, int tag, Mode mode,
               Communicator communicator, ompi_request_t** handle) {
  const Envelope to{communicator, peer, tag};
  const Data data{buffer, count, type};
  if (!sent_at_once(to, data, mode)) return hand_out_started(new Send(to, data, mode), handle);
  *handle = &ompi_request_empty;
  return MPI_SUCCESS;
}

int prepare_send(const void* buffer, std::size_t count, Datatype type, int peer, int tag, Mode mode,
                 Communicator communicator, ompi_request_t** handle) {
  return hand_out_persistent(new Send({communicator, peer, tag}, {buffer, count, type}, mode),
                             handle);
}

int receive(void* buffer, std::size_t count, Datatype type, int peer, int tag,
            Communicator communicator, Status* status) {
  const Envelope from{communicator, peer, tag};
  const Data data{buffer, count, type};
  if (opal_using_threads() || !data.contiguous()) return run(new Receive(from, data), status);
  return receive_in_place(from, data.in_place(), status);
}

int start_receive(void* buffer, std::size_t count, Datatype type, int peer, int tag,
                  Communicator communicator, ompi_request_t** handle) {
  return hand_out_started(new Receive({communicator, peer, tag}, {buffer, count, type}), handle);
}

int prepare_receive(void* buffer, std::size_t count, Datatype type, int peer, int tag,
                    Communicator communicator, ompi_request_t** handle) {
  return hand_out_persistent(new Receive({communicator, peer, tag}, {buffer, count, type}), handle);
}

ompi_message_t* message_for(const ProbeResult& probe_result, Communicator communicator) {
  ompi_message_t* message = ompi_message_alloc();
  message->comm = communicator;
  message->req_ptr = probe_result.claim;
  message->peer = source_of(probe_result.label);
  message->count = whole_bytes(probe_result.label, probe_result.message_bytes);
  OBJ_RETAIN(communicator);
  return message;
}

Receive* receive_for(ompi_message_t** handle, const Data& buffer) {
  ompi_message_t* message = std::exchange(*handle, MPI_MESSAGE_NULL);
  auto* request = new Receive({message->comm}, buffer, message->req_ptr);
  OBJ_RELEASE(message->comm);
  ompi_message_return(message);
  return request;
}

// Claims the message if given a handle to put it in.
int try_probe(int peer, int tag, Communicator communicator, int* found, ompi_message_t** handle,
              Status* status) {
  const Pattern pattern = Envelope{communicator, peer, tag}.pattern();
  std::optional<ProbeResult> probe_result = messenger->peek(pattern, handle != nullptr);
  if (!probe_result) {
    opal_progress();
    probe_result = messenger->peek(pattern, handle != nullptr);
  }
  *found = probe_result.has_value();
  if (probe_result) describe(probe_result->label, probe_result->message_bytes, status);
  if (handle != nullptr)
    *handle = probe_result ? message_for(*probe_result, communicator) : MPI_MESSAGE_NULL;
  return MPI_SUCCESS;
}

int probe(int peer, int tag, Communicator communicator, ompi_message_t** handle, Status* status) {
  for (int found = 0; found == 0;) try_probe(peer, tag, communicator, &found, handle, status);
  return MPI_SUCCESS;
}

// The next communicator will reuse this communicator's number, and must not get its unreceived
// messages. During MPI_Finalize this is skipped: there is no next communicator, and the senders may
// be gone.
int discard_unreceived(Communicator communicator) {
  if (ompi_mpi_state >= OMPI_MPI_STATE_FINALIZE_STARTED) return MPI_SUCCESS;
  const Pattern pattern = Envelope{communicator}.any_message();
  while (const std::optional<ProbeResult> leftover = messenger->peek(pattern, true)) {
    messenger->receive_claimed(leftover->claim, {}, nullptr);
    discard_pieces(leftover->label);
  }
  return MPI_SUCCESS;
}

// Some may have come only after the last one's end. None can be for this one yet: a barrier
// follows.
int discard_late_arrivals(Communicator communicator) {
  return OMPI_COMM_IS_INTRINSIC(communicator) ? MPI_SUCCESS : discard_unreceived(communicator);
}

mca_pml_base_module_t module{
    .pml_add_procs = succeed,
    .pml_del_procs = succeed,
    .pml_enable = [](bool) -> int { return start_cuda_support(), OMPI_SUCCESS; },
    .pml_progress = progress,
    .pml_add_comm = discard_late_arrivals,
    .pml_del_comm = discard_unreceived,
    .pml_irecv_init = prepare_receive,
    .pml_irecv = start_receive,
    .pml_recv = receive,
    .pml_isend_init = prepare_send,
    .pml_isend = start_send,
    .pml_send = send,
    .pml_iprobe =
        [](int peer, int tag, Communicator communicator, int* found, Status* status) {
          return try_probe(peer, tag, communicator, found, nullptr, status);
        },
    .pml_probe = [](int peer, int tag, Communicator communicator,
                    Status* status) { return probe(peer, tag, communicator, nullptr, status); },
    .pml_start = Request::start_all,
    .pml_improbe = try_probe,
    .pml_mprobe = probe,
    .pml_imrecv =
        [](void* buffer, std::size_t count, Datatype type, ompi_message_t** message,
           ompi_request_t** handle) {
          return hand_out_started(receive_for(message, {buffer, count, type}), handle);
        },
    .pml_mrecv =
        [](void* buffer, std::size_t count, Datatype type, ompi_message_t** message,
           Status* status) { return run(receive_for(message, {buffer, count, type}), status); },
    .pml_dump = succeed,
    .pml_ft_event = succeed,
    .pml_max_contextid = context_max,
    .pml_max_tag = std::numeric_limits<int>::max(),
};

}  // namespace

const mca_base_component_t* point_to_point_component() {
  static mca_pml_base_component_t component{
      .pmlm_version = component_header("pml", 2),
      .pmlm_init =
          [](int* priority, bool, bool) {
            messenger->note_chosen();
            *priority = 100;
            return &module;
          },
      .pmlm_finalize = [] { return opal_progress_unregister(progress); },
  };
  return &component.pmlm_version;
}

}  // namespace ferry::rank::mpi::open_mpi_4
