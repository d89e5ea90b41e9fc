#include "rank/engine/engine.h"

#include "base/timeouts/rank.h"
#include "base/transient.h"

namespace ferry::rank {
namespace {

using protocol::channel::Envelope;

Envelope envelope_of(Lane lane, const Label& label) {
  return {label.peer, static_cast<std::uint8_t>(lane), label.tag, label.data, label.awaits_receive};
}

Label label_of(const Envelope& envelope) {
  return {.peer = envelope.peer,
          .tag = envelope.tag,
          .data = envelope.data,
          .may_stay = envelope.may_stay};
}

}  // namespace

Engine::Engine(Rank rank, std::uint32_t size, Fd agent_socket,
               const protocol::channel::Limits& limits, RdmaOptions rdma)
    : rank_(rank),
      size_(size),
      channels_(rank, size, *this, limits, heap_),
      backlog_(heap_),
      mailbox_(channels_, backlog_, heap_),
      links_(channels_, rank, size, std::move(rdma), heap_),
      agent_(std::move(agent_socket)) {
  channels_.tick(Clock::now());
  channels_.tell_agent(protocol::Initialized{.pid = getpid()});
  links_.arrive_on_node();
  carry_out();
  start_service();
}

Engine::~Engine() {
  Lock lock(mutex_);
  stopping_ = true;
  service_wakeup_.wake();
  lock.unlock();
  service_.join();
}

void Engine::send(Lane lane, const Label& label, ByteView message, void* context) {
  Lock lock(mutex_);
  if (label.peer == rank_) {
    mailbox_.send_to_self(lane, {label.peer, label.tag, label.data, label.awaits_receive}, message,
                          context);
  } else {
    // The other lanes bound their own sends.
    const auto may_send = [&] { return lane != Lane::tagged || channels_.may_send(label.peer); };
    if (!may_send()) [[unlikely]]
      wait_until(lock, may_send);
    send_to_peer(lane, label, message, context);
  }
  end_busy_call();
}

void Engine::send_to_peer(Lane lane, const Label& label, ByteView message, void* context) {
  using namespace protocol::channel;
  constexpr std::size_t staying_bytes_min = kibibyte;  // an offer of less would save little
  Envelope envelope = envelope_of(lane, label);
  envelope.may_stay = label.may_stay && message.size() >= staying_bytes_min &&
                      (message.size() <= short_bytes_max || buffers_long_messages_);
  links_.begin_message(label.peer, message.size());
  channels_.send(envelope, message, context);
  links_.end_message(label.peer);
}

void Engine::inject(Lane lane, const Label& label, ByteView message) {
  Lock lock(mutex_);
  wait_until(lock, [&] { return copy_out(lane, label, message); });
}

bool Engine::try_inject(Lane lane, const Label& label, ByteView message) {
  const Lock lock(mutex_);
  if (!copy_out(lane, label, message)) return false;
  end_busy_call();
  return true;
}

bool Engine::copy_out(Lane lane, const Label& label, ByteView message) {
  if (label.peer != rank_) {
    links_.begin_message(label.peer, message.size());
    const bool taken = channels_.try_inject(envelope_of(lane, label), message);
    links_.end_message(label.peer);
    return taken;
  }
  if (message.size() > protocol::channel::eager_bytes_max) return false;
  mailbox_.take_whole(lane, {label.peer, label.tag, label.data}, message);
  return true;
}

void Engine::receive(Lane lane, const Pattern& pattern, MutableByteView buffer, void* context) {
  const Lock lock(mutex_);
  mailbox_.receive(lane, pattern, buffer, context);
  end_busy_call();
}

bool Engine::cancel_receive(Lane lane, void* context) {
  const Lock lock(mutex_);
  const bool cancelled = mailbox_.cancel_receive(lane, context);
  end_busy_call();
  return cancelled;
}

bool Engine::is_filling(void* context) {
  const Lock lock(mutex_);
  return mailbox_.is_filling(context);
}

std::optional<ProbeResult> Engine::peek(Lane lane, const Pattern& pattern, bool claim) {
  const Lock lock(mutex_);
  const std::optional<ProbeResult> probe_result = mailbox_.peek(lane, pattern, claim);
  if (probe_result) end_busy_call();
  return probe_result;
}

void Engine::receive_claimed(void* claim, MutableByteView buffer, void* context) {
  const Lock lock(mutex_);
  mailbox_.receive_claimed(claim, buffer, context);
  end_busy_call();
}

void Engine::keep_long_messages_eager() {
  buffers_long_messages_ = true;
}

void Engine::note_kept(Rank sender, std::size_t bytes) {
  const Lock lock(mutex_);
  backlog_.add(sender, bytes);
  backlog_.count_received(-1);
}

void Engine::note_taken(Rank sender, std::size_t bytes) {
  const Lock lock(mutex_);
  backlog_.remove(sender, bytes);
  backlog_.count_received(1);
  follow_backlog();
  end_call();
}

void Engine::linger() {
  Lock lock(mutex_);
  wait_until(lock, [this] { return channels_.settle() && links_.relayed().unsent().empty(); });
}

void Engine::report(const protocol::FromRank& message) {
  Lock lock(mutex_);
  channels_.tell_agent(message);
  wait_until(lock, [this] { return !channels_.is_flushed() && agent_.all_sent(); });
}

bool Engine::is_usable() {
  for (int attempt = 0; attempt < 1000; ++attempt) {
    if (const Lock lock{mutex_, std::try_to_lock}) return true;
    std::this_thread::sleep_for(timeouts::engine_lock_poll_interval);
  }
  return false;
}

bool Engine::has_descriptor(int descriptor) const {
  return descriptor == agent_.descriptor() || descriptor == links_.signal() ||
         descriptor == program_wakeup_.descriptor() || descriptor == service_wakeup_.descriptor() ||
         fcntl(descriptor, F_GETSIG) == transient_mark;
}

void Engine::tell_agent(const protocol::FromRank& message) {
  const auto* dial = std::get_if<protocol::Dial>(&message);
  if (dial == nullptr) return agent_.queue(message);
  protocol::Dial with_offer = *dial;
  with_offer.greeting.offers_rdma = links_.offer_rdma(dial->peer);
  agent_.queue(with_offer);
}

std::size_t Engine::write(Rank peer, std::span<const ByteView> pieces) {
  return links_.write(peer, pieces);
}

Engine::ReceiveTarget Engine::arriving(const Envelope& envelope, std::size_t bytes) {
  return mailbox_.arriving(Lane{envelope.lane}, label_of(envelope), bytes);
}

void Engine::offered(const Envelope& envelope, std::size_t bytes, std::uint64_t offer) {
  mailbox_.offered(Lane{envelope.lane}, label_of(envelope), bytes, offer, buffers_long_messages_);
}

[[gnu::flatten]] void Engine::arrived_whole(const Envelope& envelope, ByteView message) {
  if (Lane{envelope.lane} == Lane::pmi && envelope.tag >= WaitChain::question_tag) [[unlikely]]
    return wait_chain_.take(label_of(envelope), Clock::now());
  mailbox_.take_whole(Lane{envelope.lane}, label_of(envelope), message);
}

void Engine::sent(std::uint8_t lane, void* context) {
  mailbox_.sent(Lane{lane}, context);
}

// Performs the actions that had to wait until the channels were done. Links and the RDMA device are
// released first, because Flushed promises that none is left.
void Engine::carry_out() {
  links_.send_packets();
  links_.release_closed();
  if (agent_.all_sent()) return;
  if (channels_.is_flushed()) links_.leave_node();
  agent_.send_queued();
}

}  // namespace ferry::rank
