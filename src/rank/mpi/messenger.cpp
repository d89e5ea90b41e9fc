#include "rank/mpi/messenger.h"

#include "rank/pmi/start_up.h"

namespace ferry::rank::mpi {
namespace {

class EndpointMessenger final : public Messenger {
 public:
  bool try_inject(const Label& label, ByteView message) override {
    // A larger message is better written straight from the caller's buffer.
    return message.size() <= Endpoint::inject_bytes_max &&
           endpoint_->try_inject(Lane::tagged, label, message);
  }
  void send(const Label& label, ByteView message, void* context) override {
    Label own = label;
    own.may_stay = true;
    endpoint_->send(Lane::tagged, own, message, context);
  }
  void receive(const Pattern& pattern, MutableByteView buffer, void* context) override {
    endpoint_->receive(Lane::tagged, pattern, buffer, context);
  }
  void cancel_receive(void* context) override { endpoint_->cancel_receive(Lane::tagged, context); }
  std::optional<ProbeResult> peek(const Pattern& pattern, bool claim) override {
    return endpoint_->peek(Lane::tagged, pattern, claim);
  }
  void receive_claimed(void* claim, MutableByteView buffer, void* context) override {
    endpoint_->receive_claimed(Lane::tagged, claim, buffer, context);
  }
  std::size_t poll(std::span<Completion> completions) override {
    return endpoint_->poll(Lane::tagged, completions);
  }
  void note_chosen() override {
    endpoint_ = &Endpoint::instance();
    pmi::note_channels_found();
  }
  void refuse(std::string_view reason) override { pmi::refuse(reason); }

 private:
  Endpoint* endpoint_ = nullptr;  // a process that only uses MPI_T does not join the job
};

}  // namespace

Messenger& endpoint_messenger() {
  static EndpointMessenger messenger;
  return messenger;
}

}  // namespace ferry::rank::mpi
