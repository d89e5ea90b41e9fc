#include "simulator/program.h"

#include <algorithm>
#include <utility>

namespace ferry::simulator {
namespace {

Bytes content_of(Rank from, Rank to, std::uint64_t number, std::size_t size) {
  Bytes bytes(size);
  std::uint64_t state = from + 101 * to + 10'007 * number;
  for (std::byte& byte : bytes) byte = std::byte((state = state * 0x5851'f42d'4c95'7f2d + 1) >> 56);
  return bytes;
}

}  // namespace

Program::Program(Stage& stage, const Scenario& scenario, Rank rank)
    : stage_(stage),
      scenario_(scenario),
      rank_(rank),
      channels_(rank, scenario.spec.rank_count(), *this, scenario.limits) {}

void Program::send_next() {
  const std::vector<PlannedMessage>& plan = scenario_.messages[rank_];
  for (; messages_sent_ < plan.size(); ++messages_sent_) {
    const Duration wait = plan[messages_sent_].at - stage_.now().time_since_epoch();
    if (wait > 0s) return later(wait, [this] { send_next(); });
    send(plan[messages_sent_]);
  }
}

// A message's tag is its number among those of its pair.
void Program::send(const PlannedMessage& planned) {
  const Envelope envelope{.peer = planned.to,
                          .tag = sent_to_[planned.to]++,
                          .data = planned.bytes,
                          .may_stay = planned.bytes % 2 == 0};
  Bytes bytes = content_of(rank_, planned.to, envelope.tag, planned.bytes);
  const bool may_inject = bytes.size() <= scenario_.limits.eager_bytes && stage_.dice.percent(30);
  if (may_inject && channels_.try_inject(envelope, bytes)) return;
  Buffer& buffer = buffers_.emplace_back(Buffer{envelope, std::move(bytes)});
  ++sends_open_;
  channels_.send(envelope, buffer.bytes, &buffer);
}

void Program::sent(std::uint8_t, void* context) {
  Buffer& buffer = *static_cast<Buffer*>(context);
  require(!std::exchange(buffer.done, true), "invariant 1: a send of rank {} completed twice",
          rank_);
  std::ranges::fill(buffer.bytes, std::byte{0xee});
  --sends_open_;
}

Program::ReceiveTarget Program::arriving(const Envelope& envelope, std::size_t bytes) {
  const std::uint64_t due = announced_from_[envelope.peer]++;
  require(envelope.tag == due && envelope.data == bytes,
          "invariant 1: rank {} got message {} from rank {}, where {} was due", rank_, envelope.tag,
          envelope.peer, due);
  if (!crowded_ && stage_.dice.percent(scenario_.whim_percent)) {
    crowded_ = true;
    later(stage_.dice.span(1ms, 1s), [this] {
      crowded_ = false;
      channels_.release_credit();
    });
  }
  Buffer& buffer = buffers_.emplace_back(Buffer{envelope, Bytes(bytes)});
  return {buffer.bytes, &buffer};
}

void Program::offered(const Envelope& envelope, std::size_t bytes, std::uint64_t offer) {
  const ReceiveTarget receive_target = arriving(envelope, bytes);
  if (stage_.dice.percent(50)) return channels_.accept(envelope.peer, offer, receive_target);
  later(stage_.dice.span(10us, 1s), [this, peer = envelope.peer, offer, receive_target] {
    channels_.accept(peer, offer, receive_target);
  });
}

void Program::landed(void* token) {
  Buffer& buffer = *static_cast<Buffer*>(token);
  const Envelope& envelope = buffer.envelope;
  require(!std::exchange(buffer.done, true), "invariant 1: rank {} got a message twice", rank_);
  require(buffer.bytes == content_of(envelope.peer, rank_, envelope.tag, envelope.data),
          "invariant 3: message {} from rank {} to rank {} changed on the way", envelope.tag,
          envelope.peer, rank_);
  --receives_open_;
}

bool Program::has_finished() const {
  return messages_sent_ == scenario_.messages[rank_].size() && sends_open_ + receives_open_ == 0;
}

// Each channel may pass the cap by one message.
void Program::check_memory() const {
  constexpr std::size_t bookkeeping_bytes = 256;
  const protocol::channel::Limits& limits = scenario_.limits;
  const std::size_t slack = (sent_to_.size() + 1) * (limits.eager_bytes + bookkeeping_bytes);
  require(channels_.copied_bytes() <= limits.rank_copies_bytes + slack,
          "invariant 4: rank {} keeps {} bytes of copies", rank_, channels_.copied_bytes());
}

}  // namespace ferry::simulator
