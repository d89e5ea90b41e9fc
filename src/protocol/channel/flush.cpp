// The flush. A rank that is about to move sends a marker on each link that is in use. The peer
// answers with its own marker, and holds its sends until the moving rank dials again. Two markers
// that cross answer each other, so no move waits for another move.
//
// Delivery does not depend on the flush, because closing a link loses no message. The flush has two
// benefits: nothing is sent twice, and no peer searches for a rank that has not yet arrived.
#include <algorithm>

#include "protocol/channel/channels.h"

namespace ferry::protocol::channel {
namespace {

// A greeting must have a higher generation than any dial that a late peer has made in the meantime.
constexpr std::uint64_t greeting_rounds = 1 << 16;

}  // namespace

void Channels::on_flush() {
  if (phase_ != Phase::running) return;
  flush_report_ = {};
  for (Channel* channel : live_) {
    if (channel->state == Channel::State::dialing) set_state(*channel, Channel::State::closed);
    if (!channel->is_open()) continue;
    const bool recent = channel->used || now_ - channel->last_used < shared_.limits.active_for;
    if (!recent && channel->at_rest()) close_link(*channel);
  }

  phase_ = Phase::flushing;
  flush_deadline_ = now_ + shared_.limits.flush_within;
  tick_by(flush_deadline_);
  flush_report_.channels = flush_report_.control_messages =
      static_cast<std::uint32_t>(open_.size());
  for (Channel* channel : live_) {
    if (!channel->is_open()) continue;
    channel->owes_greeting = channel->link.marker_due = true;
    pump(*channel);
  }
  finish_flush_if_closed();
}

void Channels::on_marker(Channel& channel) {
  if (phase_ == Phase::flushing) ++flush_report_.control_messages;
  channel.link.marker_read = channel.link.marker_due = true;
}

bool Channels::has_open_sends() const {
  return std::ranges::any_of(by_peer_, [](const Channel* channel) {
    if (channel == nullptr) return false;
    const Outbox& outbox = channel->outbox;
    return outbox.has_offers() || (channel->is_open() && !outbox.all_written());
  });
}

bool Channels::is_blocked_by(Rank peer) {
  const Channel& channel = channel_to(peer);
  const Outbox& outbox = channel.outbox;
  if (outbox.staying_offers() > 0) return outbox.staying_offers() == 1;
  return channel.is_open() && !outbox.all_written() && !outbox.has_credit();
}

bool Channels::awaits_a_peer() const {
  return std::ranges::any_of(
      by_peer_, [](const Channel* channel) { return channel != nullptr && channel->peer_is_away; });
}

void Channels::close_if_markers_met(Channel& channel) {
  if (channel.link.marker_written && channel.link.marker_read) close_link(channel);
}

void Channels::cut_off_late_peers() {
  while (!open_.empty()) close_link(*open_.back());
}

void Channels::finish_flush_if_closed() {
  if (phase_ != Phase::flushing || !open_.empty()) return;
  phase_ = Phase::flushed;
  shared_.host.tell_agent(flush_report_);
}

void Channels::on_resume() {
  if (phase_ == Phase::flushing) cut_off_late_peers();
  phase_ = Phase::running;
  Resumed report;
  for (Channel* channel : live_) {
    if (!channel->owes_greeting || channel->state != Channel::State::closed) continue;
    dial(*channel, greeting_rounds);
    ++report.channels_greeted;
  }
  shared_.host.tell_agent(report);
  for (const FromRank& message : std::exchange(after_resume_, {})) tell_agent(message);
  for (Channel* channel : live_) consider_dialing(*channel);
  dial_while_there_is_room();
}

}  // namespace ferry::protocol::channel
