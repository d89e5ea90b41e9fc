// The table of channels, and what the passing of time does to them.
#include "protocol/channel/channels.h"

#include <fmt/core.h>

#include "base/check.h"
#include "protocol/report.h"

namespace ferry::protocol::channel {
namespace {

// A proxy may acknowledge a link's bytes and drop them, so a silent link is given up in the end.
// The peer may only be computing, and so each time the next link gets twice as long.
std::uint64_t probes_max(const Channel& channel) {
  const Duration silence =
      channel.link.is_translated ? timeouts::translated_link_silence : timeouts::open_link_silence;
  return static_cast<std::uint64_t>(silence / timeouts::channel_probe) << channel.silent_links;
}

}  // namespace

Channels::Channels(Rank self, std::uint32_t size, Host& host, const Limits& limits,
                   std::pmr::memory_resource& memory)
    : self_(self),
      shared_{host, memory, limits},
      by_peer_(size, &memory),
      live_(&memory),
      open_(&memory),
      dial_queue_(&memory),
      declined_(&memory) {
  FERRY_CHECK(limits.eager_bytes <= eager_bytes_max && limits.chunk_bytes <= chunk_bytes_max);
}

Channels::~Channels() {
  for (Channel* channel : by_peer_) {
    if (channel != nullptr) by_peer_.get_allocator().delete_object(channel);
  }
}

Channel& Channels::channel_to(Rank peer) {
  FERRY_CHECK(peer < by_peer_.size());
  return by_peer_[peer] != nullptr ? *by_peer_[peer] : new_channel(peer);
}

Channel& Channels::new_channel(Rank peer) {
  FERRY_CHECK(peer != self_);
  return *(by_peer_[peer] = by_peer_.get_allocator().new_object<Channel>(peer, shared_));
}

Channel& Channels::open_channel(Rank peer) {
  Channel& channel = channel_to(peer);
  FERRY_CHECK(channel.is_open());
  return channel;
}

void Channels::keep_live(Channel& channel) {
  if (!std::exchange(channel.live, true)) live_.push_back(&channel);
}

bool Channels::is_due(Instant instant) {
  if (instant > now_) tick_by(instant);
  return instant <= now_;
}

void Channels::tick(Instant now) {
  now_ = now;
  if (now < next_tick_) return;
  next_tick_ = never;
  if (phase_ == Phase::flushing && is_due(flush_deadline_)) cut_off_late_peers();
  for (Channel* channel : live_) {
    if (channel->is_open()) tend_link(*channel);
  }
  for (Channel* channel : live_) consider_dialing(*channel);
  dial_while_there_is_room();
  std::erase_if(live_, [](Channel* channel) {
    channel->live = channel->is_open() || channel->needs_link();
    return !channel->live;
  });
}

void Channels::tend_link(Channel& channel) {
  const Limits& limits = shared_.limits;
  if (std::exchange(channel.used, false)) channel.last_used = now_;
  if (is_due(channel.link.acknowledge_at)) acknowledge(channel);
  if (channel.is_open()) resend_late_detours(channel);
  if (channel.is_open()) probe_if_silent(channel);
  if (channel.is_open()) call_for_credit(channel);
  if (!channel.is_open()) return;
  if (channel.at_rest() && is_due(channel.idle_since() + limits.close_idle_after)) {
    close_link(channel);
  } else {
    tick_by(now_ + limits.active_for / 2);
  }
}

// A link whose peer has vanished breaks only when it is written to, so a link that waits for the
// peer is probed. A link at rest is not probed, because a job can have millions of them.
void Channels::probe_if_silent(Channel& channel) {
  LinkState& link = channel.link;
  const Instant next = channel.at_rest() ? never : now_ + shared_.limits.probe_after;
  if (next == never || link.probe_at == never) link.probe_at = next;
  if (now_ < link.probe_at) return;
  link.probe_at = next;
  if (++link.unanswered_probes > probes_max(channel)) {
    ++channel.silent_links;
    return close_link(channel);
  }
  if (channel.is_relayed) shared_.host.probe_by_relay(channel.peer);
  link.acknowledge_now = true;
  pump(channel);
}

// A peer that is not in MPI relieves its senders only when an acknowledgement says that an order
// waits.
void Channels::call_for_credit(Channel& channel) {
  LinkState& link = channel.link;
  if (!channel.outbox.holds_orders()) return void(link.call_for_credit_at = never);
  if (link.call_for_credit_at != never && !is_due(link.call_for_credit_at)) return;
  tick_by(link.call_for_credit_at = now_ + shared_.limits.call_for_credit_after);
  link.acknowledge_now = true;
  pump(channel);
}

bool Channels::settle() {
  bool settled = phase_ == Phase::running;
  for (Channel* channel : live_) {
    if (channel->is_open()) acknowledge(*channel);
    settled &= !channel->needs_link();
  }
  if (shared_.staying_offers == 0) return settled;
  // Their receivers will fetch them, or exit, which only a dial shows.
  for (Channel* channel : by_peer_) {
    if (channel != nullptr && channel->outbox.staying_offers() > 0) keep_in_touch(*channel);
  }
  return false;
}

void Channels::keep_in_touch(Channel& channel) {
  if (channel.state != Channel::State::closed) return;
  channel.owes_greeting = true;
  keep_live(channel);
  consider_dialing(channel);
}

void Channels::tell_agent(const FromRank& message) {
  if (phase_ == Phase::flushed) {
    after_resume_.push_back(message);
  } else {
    shared_.host.tell_agent(message);
  }
}

// After a protocol error, either rank may already have received wrong data. So the job must stop.
void Channels::stop_job(Channel& channel, std::string_view what) {
  tell_agent(Abort{exit_stopped_by_ferry, fmt::format("rank {} sent {}", channel.peer, what)});
  channel.dial_at = never;
  channel.generation = UINT64_MAX;
  if (channel.is_open()) close_link(channel);
  set_state(channel, Channel::State::closed);
}

}  // namespace ferry::protocol::channel
