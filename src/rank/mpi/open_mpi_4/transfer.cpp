#include "rank/mpi/open_mpi_4/transfer.h"

#include "rank/mpi/open_mpi_4/attached_buffer.h"
#include "rank/mpi/open_mpi_4/pieces.h"

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

// Returns the receive's error code.
int take_delivery(const Completion& completion, ompi_status_public_t* status) {
  const Label& label = completion.label;
  if ((label.tag & receipt_number_bits) != 0) {
    messenger->send({label.peer, label.tag | receipt_bit}, {}, nullptr);
  }
  describe(label, completion.message_bytes, status);
  return whole_bytes(label, completion.message_bytes) > completion.buffer.size() ? MPI_ERR_TRUNCATE
                                                                                 : MPI_SUCCESS;
}

class BlockingReceive final : Listener {
 public:
  explicit BlockingReceive(ompi_status_public_t* status) : status_(status) {}

  int run(const Pattern& pattern, MutableByteView buffer) {
    messenger->receive(pattern, buffer, context());
    progress_until([this] { return outcome_.has_value(); });
    return *outcome_;
  }

 private:
  void handle(const Completion& completion) override {
    const int error = take_delivery(completion, status_);
    if (pieces_after(completion.label) > 0) [[unlikely]]
      return receive_pieces(completion, Data::of(completion.buffer),
                            [this, error] { outcome_ = error; });
    outcome_ = error;
  }

  ompi_status_public_t* const status_;
  std::optional<int> outcome_;
};

}  // namespace

int receive_in_place(const Envelope& from, MutableByteView buffer, ompi_status_public_t* status) {
  return BlockingReceive(status).run(from.pattern(), buffer);
}

Transfer::Transfer(const Envelope& own_envelope, const Data& own_data)
    : Request(OMPI_REQUEST_PML, {.comm = own_envelope.communicator}),
      envelope(own_envelope),
      data(own_data),
      communicator_(own_envelope.communicator),
      type_(own_data.type) {}

void Send::begin() {
  Label label = envelope.label();
  describe(label, data.bytes(), &req_status);
  if (mode_ == MCA_PML_BASE_SEND_BUFFERED) return begin_buffered();
  if (travels_in_pieces(data) && plan_pieces(label, data.bytes())) [[unlikely]]
    return begin_in_pieces(label);
  const ByteView message = staging.outgoing(data);
  awaited_.add(1);
  if (mode_ == MCA_PML_BASE_SEND_SYNCHRONOUS) {
    awaited_.add(1);
    label.tag |= next_receipt_number();
    messenger->receive({label.peer, label.tag | receipt_bit}, {}, context());
  }
  if (messenger->try_inject(label, message)) return handle({});
  messenger->send(label, message, context());
}

void Send::begin_in_pieces(const Label& label) {
  awaited_.add(2);
  messenger->receive({label.peer, label.tag | receipt_bit}, {}, context());
  send_in_pieces(label, data, [this] { handle({}); });
}

// The copy in the attached buffer travels as a send of its own, so this one can start again at
// once.
void Send::begin_buffered() {
  if (data.bytes() <= Endpoint::inject_bytes_max &&
      messenger->try_inject(envelope.label(), staging.outgoing(data)))
    return finish();
  void* room = take_attached_room(data.bytes());
  if (room == nullptr) {
    req_status.MPI_ERROR = MPI_ERR_BUFFER;
    return finish();
  }
  const MutableByteView copy(static_cast<std::byte*>(room), data.bytes());
  data.pack_into(copy);
  (new Send(envelope, Data::of(copy), MCA_PML_BASE_SEND_STANDARD))
      ->start_detached([room](const auto&) { give_back_attached_room(room); });
  finish();
}

void Send::handle(const Completion& /*completion*/) {
  if (awaited_.add(-1) != 0) return;
  staging.end_use();
  finish();
}

void Receive::begin() {
  if (claim_ != nullptr)
    return messenger->receive_claimed(claim_, staging.incoming(data), context());
  messenger->receive(envelope.pattern(), staging.incoming(data), context());
}

void Receive::cancel() {
  messenger->cancel_receive(context());
}

void Receive::handle(const Completion& completion) {
  if (completion.kind == Completion::Kind::cancelled) {
    req_status._cancelled = 1;
    return finish();
  }
  req_status.MPI_ERROR = take_delivery(completion, &req_status);
  const auto end = [this] {
    staging.end_use();
    finish();
  };
  if (pieces_after(completion.label) > 0) [[unlikely]]
    return receive_pieces(completion, data, end);
  staging.deliver(data, std::min(completion.message_bytes, data.bytes()));
  end();
}

}  // namespace ferry::rank::mpi::open_mpi_4
