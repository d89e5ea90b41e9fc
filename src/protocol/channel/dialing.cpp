// Opening and closing links. A rank dials only while it has unacknowledged frames, or to greet a
// peer after a move. So either end may close a link without notice.
//
// Every dial has a new generation: odd from the lower rank, and even from the higher rank. A rank
// accepts a call only if its generation is above all that the rank has dialed or accepted. So when
// two dials cross, both ends choose the same one, and a late or replayed call is declined.
#include <algorithm>
#include <functional>
#include <ranges>

#include "protocol/channel/channels.h"

namespace ferry::protocol::channel {

using State = Channel::State;

// The peer dials again as soon as it sees the old link end, and must not win.
constexpr std::uint64_t replacement_rounds = 1 << 8;

bool Channels::wants_to_dial(const Channel& channel) {
  return channel.state == State::closed && channel.needs_link() && is_due(channel.dial_at);
}

void Channels::consider_dialing(Channel& channel) {
  if (channel.queued || !wants_to_dial(channel)) return;
  channel.queued = true;
  dial_queue_.push_back(&channel);
  if (dial_queue_.size() == 1) dial_while_there_is_room();
}

// Called on each event that can make room. In an all-to-all, thousands of channels wait here.
void Channels::dial_while_there_is_room() {
  const Limits& limits = shared_.limits;
  while (phase_ == Phase::running && !dial_queue_.empty()) {
    Channel& channel = *dial_queue_.front();
    if (wants_to_dial(channel)) {
      const auto has_room = [&] {
        return dials_ < limits.dials && (direct_links_ < limits.links || make_room_for_link(false));
      };
      if (!relays(channel) && !has_room()) return;
      dial(channel, 1);
    }
    channel.queued = false;
    dial_queue_.pop_front();
  }
}

bool Channels::relays(const Channel& channel) const {
  return shared_.host.relays(channel.peer, direct_links_ + dials_);
}

void Channels::dial(Channel& channel, std::uint64_t rounds) {
  channel.generation = 2 * (channel.generation / 2 + rounds) + (self_ < channel.peer ? 1 : 0);
  set_state(channel, State::dialing, relays(channel));
  const Dial request{channel.peer, {channel.generation, channel.received}};
  channel.is_relayed ? shared_.host.call_by_relay(request) : shared_.host.tell_agent(request);
}

// A relayed link does not push another out, which would then have to be dialed again.
bool Channels::may_replace_link(Rank peer) {
  const Channel& channel = channel_to(peer);
  const Limits& limits = shared_.limits;
  return channel.is_open() && !channel.link.marker_due &&
         (!channel.is_relayed || (dials_ < limits.dials && direct_links_ + dials_ < limits.links));
}

void Channels::replace_link(Rank peer) {
  Channel& channel = open_channel(peer);
  close_link(channel);
  dial(channel, replacement_rounds);
}

std::optional<Welcome> Channels::on_incoming(const Incoming& incoming, bool is_relayed) {
  if (phase_ != Phase::running || incoming.peer >= by_peer_.size() || incoming.peer == self_) {
    return std::nullopt;
  }
  Channel& channel = channel_to(incoming.peer);
  if (channel.state == State::peer_exited) return std::nullopt;
  if (incoming.greeting.generation <= channel.generation) {
    // No relay parks a call, so this rank may have backed off from a peer that was still moving.
    const bool backs_off = channel.state == State::closed && channel.dial_at != never;
    if (is_relayed && backs_off) tick_by(channel.dial_at = now_);
    return std::nullopt;
  }
  channel.generation = incoming.greeting.generation;
  if (!is_relayed && declines_for_lead(channel)) return std::nullopt;
  if (channel.is_open()) close_link(channel);
  if (!open_link(channel, incoming.greeting.received, is_relayed)) return std::nullopt;
  channel.link.is_translated = incoming.is_translated;
  return Welcome{incoming.proof, channel.received};
}

// A new link brings a new window of credit. A rank that keeps closing links for lack of room could
// thus hold nobody back.
bool Channels::declines_for_lead(Channel& channel) {
  const bool can_wait =
      channel.state == State::closed && !channel.needs_link() && !channel.peer_is_away;
  if (direct_links_ < shared_.limits.links || !can_wait || !shared_.host.is_ahead(channel.peer))
    return false;
  if (!std::exchange(channel.declined, true)) declined_.push_back(&channel);
  return withholding_ = true;
}

// Their own next dials would come only after a backoff.
void Channels::greet_declined() {
  std::erase_if(declined_, [this](Channel* channel) {
    if (channel->state == State::closed && shared_.host.is_ahead(channel->peer)) return false;
    channel->declined = false;
    keep_in_touch(*channel);
    return true;
  });
  withholding_ |= !declined_.empty();
}

bool Channels::on_connected(const Connected& connected) {
  Channel& channel = channel_to(connected.peer);
  if (channel.state != State::dialing || connected.generation != channel.generation) return false;
  if (!open_link(channel, connected.received, channel.is_relayed)) return false;
  channel.link.is_translated = connected.is_translated;
  return true;
}

void Channels::on_dial_failed(const DialFailed& failure) {
  Channel& channel = channel_to(failure.peer);
  if (channel.state != State::dialing || failure.generation != channel.generation) return;
  if (!failure.peer_exited) {
    // Most likely the peer's own dial has won. A new dial at once would replace the peer's link.
    channel.backoff = std::max(channel.backoff, shared_.limits.backoff_min);
    set_state(channel, State::closed);
    back_off(channel);
    consider_dialing(channel);
    return dial_while_there_is_room();
  }
  set_state(channel, State::peer_exited);
  dial_while_there_is_room();
  channel.owes_greeting = channel.peer_is_away = false;
  channel.outbox.discard_all();
  channel.outbox.give_back_offers();
  if (channel.receive_target || !channel.pulls.empty()) {
    stop_job(channel, "a message and exited before it was received");
  }
}

void Channels::link_broke(Rank peer) {
  Channel& channel = open_channel(peer);
  back_off(channel);
  close_link(channel);
  consider_dialing(channel);
  dial_while_there_is_room();
}

bool Channels::open_link(Channel& channel, std::uint64_t peer_received, bool is_relayed) {
  if (!channel.outbox.restart_link(peer_received)) {
    stop_job(channel, "a count of frames that cannot be true");
    return false;
  }
  const Limits& limits = shared_.limits;
  if (!is_relayed && direct_links_ >= limits.links)
    make_room_for_link(direct_links_ >= limits.links + limits.links / 2);
  set_state(channel, State::open, is_relayed);
  channel.link.credit_earned = channel.link.credit_granted = limits.window_bytes;
  channel.link.announced = channel.stamp();
  channel.owes_greeting = channel.peer_is_away = false;
  channel.dial_at = Instant::min();
  channel.link.opened = now_;
  keep_live(channel);
  tick_by(now_ + limits.active_for / 2);
  return true;
}

void Channels::close_link(Channel& channel) {
  channel.peer_is_away = channel.link.marker_read && !channel.owes_greeting;
  if (channel.peer_is_away) channel.dial_at = now_ + shared_.limits.hold_for;
  channel.link = {};
  channel.unsent_bundles.clear();
  channel.partial_bundle.clear();
  channel.early_frames.clear();
  channel.outbox.copy_out_of_link();
  set_state(channel, State::closed);
  shared_.host.close_link(channel.peer);
  if (channel.needs_link()) tick_by(std::max(now_, channel.dial_at));
  finish_flush_if_closed();
}

void Channels::set_state(Channel& channel, State state, bool is_relayed) {
  if (channel.is_open()) std::erase(open_, &channel);
  if (state == State::open) open_.push_back(&channel);
  const auto is_direct_in = [&](State wanted) {
    return !channel.is_relayed && channel.state == wanted;
  };
  dials_ -= is_direct_in(State::dialing);
  direct_links_ -= is_direct_in(State::open);
  channel.state = state;
  channel.is_relayed = is_relayed;
  dials_ += is_direct_in(State::dialing);
  direct_links_ += is_direct_in(State::open);
}

// The first failure after a frame has come through is retried at once.
void Channels::back_off(Channel& channel) {
  const Limits& limits = shared_.limits;
  channel.dial_at = now_ + channel.backoff;
  channel.backoff = std::clamp(2 * channel.backoff, limits.backoff_min, limits.backoff_max);
}

// Closes the oldest direct link that is at rest. If there is none, `by_force` closes the oldest
// link. A new link does not count as at rest until it has had time to carry a frame.
bool Channels::make_room_for_link(bool by_force) {
  auto direct = open_ | std::views::filter(std::not_fn(&Channel::is_relayed));
  const auto resting = std::ranges::find_if(direct, [this](const Channel* channel) {
    const LinkState& link = channel->link;
    return channel->at_rest() && (link.heard || now_ - link.opened > shared_.limits.active_for);
  });
  if (resting == direct.end() && !by_force) return false;
  close_link(resting != direct.end() ? **resting : *direct.front());
  return true;
}

}  // namespace ferry::protocol::channel
