// The state that a rank keeps for one peer. Only Channels changes this state.
#pragma once

#include <list>
#include <string>

#include "protocol/channel/outbox.h"

namespace ferry::protocol::channel {

// The state of one link. It is reset when the link closes.
struct LinkState {
  Instant opened;      // when the link was opened
  bool heard = false;  // a valid frame header has arrived on this link

  FrameHeader incoming;                // the header of the frame that is being read
  std::size_t header_bytes_read = 0;   // at most sizeof incoming
  std::size_t payload_bytes_read = 0;  // 0 until the header is complete

  FrameHeader signal;                 // the acknowledgement or marker being written
  std::size_t signal_bytes_left = 0;  // of `signal`; no frame is written while this is above 0
  bool writable = false;              // false from a short write until Channels::writable()

  std::uint32_t credit_earned = 0;    // the credit that the peer would have if none were withheld
  std::uint32_t credit_granted = 0;   // equals credit_earned, unless credit is being withheld
  Stamp announced;                    // the last stamp that was written to the peer
  std::size_t unannounced_bytes = 0;  // the credit cost of the frames received since then
  Instant acknowledge_at = never;     // never, unless a frame waits for its acknowledgement
  bool acknowledge_now = false;       // set until the next header has been begun
  Instant probe_at = never;  // when to write to a silent peer; never if the link is at rest
  std::uint32_t unanswered_probes = 0;  // since the last frame header
  Instant call_for_credit_at = never;   // never, unless an order waits for credit
  bool is_translated = false;           // as the agent has said

  // Once a frame has taken a detour, either way, frames may come twice and stamps out of order.
  bool has_detours = false;
  bool is_duplicate = false;        // of `incoming`
  Instant resend_at = never;        // never, unless a frame on a detour is being watched
  std::uint64_t watched_until = 0;  // the sequence number after the frames that are watched

  bool marker_due = false;      // no new frame is begun once this is set
  bool marker_written = false;  // implies marker_due; nothing is written afterwards
  bool marker_read = false;     // implies marker_due; a frame after it is a protocol error

  bool header_complete() const { return header_bytes_read == sizeof incoming; }
  // At the sender, which keeps its copies until they are acknowledged.
  bool holds_up_memory() const { return unannounced_bytes >= 64 * kibibyte; }
};

// A large message that this rank has requested. The target's buffer shrinks as the chunks fill it.
struct Pull {
  std::uint64_t offer = 0;
  ReceiveTarget receive_target;
};

struct Channel {
  enum class State : std::uint8_t { closed, dialing, open, peer_exited };

  Channel(Rank peer_rank, ChannelsShared& shared)
      : peer(peer_rank),
        outbox(shared),
        received(shared.limits.first_sequence),
        pulls(&shared.memory),
        unsent_bundles(&shared.memory),
        partial_bundle(&shared.memory),
        early_frames(&shared.memory) {}

  bool is_open() const { return state == State::open; }
  bool needs_link() const { return !outbox.empty() || owes_greeting; }
  Stamp stamp() const { return {received, link.credit_granted}; }
  bool withholds_credit() const { return link.credit_granted != link.credit_earned; }

  bool has_more_to_write() const {
    return !outbox.all_written() || link.signal_bytes_left > 0 || link.acknowledge_now ||
           link.marker_due || !unsent_bundles.empty();
  }

  // Whether the link could be closed now without either end dialing again, as far as this end
  // knows.
  bool at_rest() const {
    return outbox.empty() && link.announced.received == received && link.header_bytes_read == 0 &&
           link.signal_bytes_left == 0 && !link.marker_due;
  }

  Instant idle_since() const { return std::max(last_used, link.opened); }

  const Rank peer;
  State state = State::closed;  // peer_exited is final
  Outbox outbox;
  std::uint64_t received;  // the sequence number expected next; only grows, across links
  // Where the payload of frame `received` goes. It is kept if the link breaks in the middle of that
  // frame.
  std::optional<ReceiveTarget> receive_target;
  LinkState link;              // has its default value unless the state is open
  std::pmr::list<Pull> pulls;  // in the order of the requests, which is that of the chunks

  // These three are emptied when a link closes.
  std::pmr::string unsent_bundles;  // whole frames, but for what is written of the first
  std::pmr::string partial_bundle;  // the payload that is being read
  // By sequence number: frames that a detour has brought before their turn. Credit bounds them.
  std::pmr::map<std::uint64_t, std::pmr::string> early_frames;

  std::uint64_t generation = 0;      // the highest that was dialed or accepted; never falls
  Instant dial_at = Instant::min();  // no dial starts earlier, except a greeting
  Duration backoff{};                // the delay after the next failure; 0 once a frame has arrived
  std::uint8_t silent_links = 0;     // those that were closed for their silence; never falls
  bool is_relayed = false;           // of the link or the dial; false if there is neither
  bool queued = false;               // true exactly if the channel is in Channels::dial_queue_
  bool owes_greeting = false;        // the peer may be holding its sends until this rank dials
  bool peer_is_away = false;         // from the peer's flush until the next link
  bool declined = false;             // true exactly if the channel is in Channels::declined_

  bool live = false;  // true exactly if the channel is in Channels::live_
  bool used = false;  // since the last tick; a flag, so that a message needs no clock
  Instant last_used;  // the last tick that found `used` set
};

}  // namespace ferry::protocol::channel
