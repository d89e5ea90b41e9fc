#include "rank/provider/port.h"

#include "rank/device_memory.h"
#include "rank/pmi/start_up.h"
#include "rank/provider/info.h"
#include "rank/provider/object.h"
#include "rank/provider/synchronous_send.h"

namespace ferry::rank::provider {
namespace {

constexpr std::size_t copied_bytes_max = 64 * kibibyte;

// A second port would have the name of the first, and take its messages.
std::atomic<bool> port_is_open = false;

void*& claim_in(void* context) {
  return static_cast<fi_context*>(context)->internal[0];
}

}  // namespace

int Port::open(fid_domain* /*domain*/, fi_info* /*info*/, fid_ep** ep, void* context) noexcept {
  if (port_is_open.exchange(true)) return -FI_EBUSY;
  ++times_opened;
  auto* port = create<Port>(FI_CLASS_EP, context);
  connect_message_calls(*port);
  connect_memory_calls(*port);
  pmi::note_channels_found();
  *ep = port;
  return 0;
}

Port::~Port() {
  port_is_open = false;
}

int Port::bind(::fid* other, std::uint64_t flags) {
  if (other->fclass == FI_CLASS_AV) addresses_ = &object_of<AddressVector>(other);
  if (other->fclass == FI_CLASS_CQ) {
    auto* queue = &object_of<CompletionQueue>(other);
    if (queue_ != nullptr && queue_ != queue) return -FI_EINVAL;
    queue_ = queue;
    if ((flags & FI_TRANSMIT) != 0) selective_completion_ = (flags & FI_SELECTIVE_COMPLETION) != 0;
  }
  return 0;
}

ssize_t Port::send(const Send& operation) {
  require_host_memory(operation.buffer.data(), "under MPICH or its kin");
  const Label label{.peer = addresses_->rank_at(operation.peer),
                    .tag = operation.tag,
                    .data = static_cast<std::uint32_t>(operation.data),
                    .may_stay = (operation.tag & untagged_bit) == 0};
  const bool silent = selective_completion_ && (operation.flags & FI_COMPLETION) == 0;
  void* context = silent ? nullptr : operation.context;
  if (SynchronousSend::take_over(label)) [[unlikely]] {
    SynchronousSend::start(label, operation.buffer, (operation.flags & FI_INJECT) != 0, context);
    return 0;
  }
  if ((operation.flags & FI_INJECT) == 0) return send_or_copy(label, operation.buffer, context);
  if (operation.buffer.size() > copied_bytes_max) return -FI_EMSGSIZE;
  if (!endpoint_.try_inject(Lane::tagged, label, operation.buffer)) {
    return -FI_EAGAIN;  // MPI makes progress of its own, and tries again
  }
  if (context != nullptr) queue_->push({.op_context = context, .flags = FI_SEND});
  return 0;
}

// A short message is copied if there is room. Its end then needs no poll of the endpoint, which
// would cut a batch of writes short.
ssize_t Port::send_or_copy(const Label& label, ByteView message, void* context) {
  const bool is_short = message.size() <= Endpoint::inject_bytes_max;
  if (is_short && queue_->is_full()) return -FI_EAGAIN;  // MPI reads it, and tries again
  if (!is_short || !endpoint_.try_inject(Lane::tagged, label, message)) {
    endpoint_.send(Lane::tagged, label, message, context);
  } else if (context != nullptr) {
    queue_->push({.op_context = context, .flags = FI_SEND});
  }
  return 0;
}

ssize_t Port::receive(const Receive& operation) {
  require_host_memory(operation.buffer.data(), "under MPICH or its kin");
  if ((operation.flags & FI_DISCARD) != 0) return -FI_EBADFLAGS;
  const Pattern pattern{addresses_->rank_at(operation.peer), operation.tag,
                        operation.ignored_tag_bits & ~untagged_bit, operation.tag == untagged_bit};
  if ((operation.flags & FI_PEEK) != 0) {
    peek(pattern, operation);
  } else if ((operation.flags & FI_CLAIM) != 0) {
    endpoint_.receive_claimed(Lane::tagged, claim_in(operation.context), operation.buffer,
                              operation.context);
  } else if ((operation.flags & FI_MULTI_RECV) != 0) {
    queue_->multi_receive().add(operation.buffer, operation.context);
  } else {
    const MutableByteView buffer =
        SynchronousSend::note_receive(pattern, operation.buffer, operation.context);
    endpoint_.receive(Lane::tagged, pattern, buffer, operation.context);
  }
  return 0;
}

void Port::peek(const Pattern& pattern, const Receive& operation) {
  last_peek = pattern;
  const bool claim = (operation.flags & FI_CLAIM) != 0;
  const std::optional<ProbeResult> probe_result = endpoint_.peek(Lane::tagged, pattern, claim);
  if (!probe_result) {
    queue_->poll_into_backlog();
    queue_->push({.op_context = operation.context, .flags = FI_RECV | FI_TAGGED, .err = FI_ENOMSG});
    return;
  }
  if (claim) claim_in(operation.context) = probe_result->claim;
  queue_->push(receive_entry(operation.context, probe_result->label, probe_result->message_bytes));
}

ssize_t Port::read(fi_addr_t peer, std::uint64_t key, std::uint64_t offset, MutableByteView buffer,
                   void* context) {
  const Rank rank = addresses_->rank_at(peer);
  return RemoteMemory::instance().read(rank, key, offset, buffer, context) ? 0 : -FI_EAGAIN;
}

// Only a receive can be cancelled; anything else completes as it would have. MPICH takes a receive
// that has no completion afterwards for cancelled, so one that has matched must end first.
ssize_t Port::cancel(void* context) {
  if (!endpoint_.cancel_receive(Lane::tagged, context) && queue_->multi_receive().cancel(context)) {
    queue_->push({.op_context = context, .flags = FI_RECV | FI_MSG, .err = FI_ECANCELED});
  } else {
    while (endpoint_.is_filling(context)) queue_->poll_into_backlog();
    queue_->put_first(context);
  }
  return 0;
}

int Port::set_option(int level, int name, const void* value, std::size_t bytes) {
  if (level != FI_OPT_ENDPOINT || name != FI_OPT_MIN_MULTI_RECV) return -FI_ENOPROTOOPT;
  if (bytes != sizeof(std::size_t) || queue_ == nullptr) return -FI_EINVAL;
  queue_->multi_receive().set_minimum(*static_cast<const std::size_t*>(value));
  return 0;
}

}  // namespace ferry::rank::provider
