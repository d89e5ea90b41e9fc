// The channels of one rank, as a state machine: events come in as calls, and actions go out to a
// Host. This class makes every decision. Each step has its file:
//
//   sending.cpp     what goes on a link, and when a buffer is copied
//   receiving.cpp   frames from bytes, acknowledgements and credit
//   rendezvous.cpp  large messages
//   dialing.cpp     getting, choosing and closing links
//   detours.cpp     short messages that travel in bundles, on the links of other channels
//   flush.cpp       before and after a move
#pragma once

#include <array>
#include <deque>
#include <utility>
#include <vector>

#include "protocol/channel/channel.h"

namespace ferry::protocol::channel {

class Channels {
 public:
  Channels(Rank self, std::uint32_t size, Host& host, const Limits& limits = {},
           std::pmr::memory_resource& memory = *std::pmr::new_delete_resource());
  Channels(const Channels&) = delete;
  ~Channels();

  // ---- Time. Other events are taken to happen at the time of the last tick.

  void tick(Instant now);
  Instant next_tick() const { return next_tick_; }  // any event may bring it forward

  // ---- From the program. The peer is never this rank itself.

  // The caller must not change the buffer until Host::sent().
  void send(const Envelope& envelope, ByteView message, void* context);

  // False while the peer has no link and too many sends are open. The caller should then wait: the
  // link comes without any help from the peer's program.
  bool may_send(Rank peer);

  // Sends a copy of the message. Returns false, and sends nothing, if the message is large or the
  // limit on copies is reached.
  [[nodiscard]] bool try_inject(const Envelope& envelope, ByteView message);

  // Fetches an offered message into the target's buffer, which may be shorter than the message but
  // not longer.
  void accept(Rank peer, std::uint64_t offer, ReceiveTarget receive_target);

  // Does deferred work while the program waits. Returns whether there was any.
  bool use_idle_time();

  // Grants the credit that was withheld from senders that are no longer ahead. Call it when
  // Host::crowded() or Host::is_ahead() ends.
  void release_credit();
  bool withholds_credit() const { return withholding_; }

  // Whether, since the last call, some peer has said that it cannot send its one-sided calls.
  bool take_call_for_credit() { return std::exchange(orders_await_credit_, false); }

  bool has_open_sends() const;  // that a peer has yet to allow

  // Whether that peer has no room for a send which the program may well be waiting in. One that has
  // left several with their offers has not waited for each.
  bool is_blocked_by(Rank peer);

  // Whether some peer is being moved. That ends by itself.
  bool awaits_a_peer() const;
  bool is_dialing() const { return dials_ > 0; }

  // Before the process ends: acknowledges every frame. Returns true once no peer needs this rank.
  bool settle();

  // Sends a message to the agent. A flushed rank keeps the message until Resume.
  void tell_agent(const FromRank& message);
  bool is_flushed() const { return phase_ == Phase::flushed; }

  // Dials anew, on the route that Host::relays() now gives. The first says whether that may be
  // done.
  bool may_replace_link(Rank peer);
  void replace_link(Rank peer);

  // ---- For Host::detour().

  // The peer gets Host::bundle_arrived(), unless the link ends first or has too much waiting.
  void send_bundle(Rank peer, ByteView bundle);
  void arrived_by_detour(const DetourAddress& address, ByteView frame);

  // ---- From the agent.

  // These two accept or decline a new link. If they accept it, they first close any older link to
  // the peer. The host then writes the Welcome, if there is one, and calls writable() or
  // link_broke(). If they decline it, the host closes the new link.
  std::optional<Welcome> on_incoming(const Incoming& incoming, bool is_relayed = false);
  bool on_connected(const Connected& connected);

  void on_dial_failed(const DialFailed& failure);
  void on_flush();
  void on_resume();

  // ---- From a peer's link, for as long as it is not closed.

  void arrived(Rank peer, ByteView bytes);
  void writable(Rank peer);
  void link_broke(Rank peer);  // answered by Host::close_link()

  // These let the host read a payload without a copy. The first returns where the link's next bytes
  // belong, or nothing if that is unknown. The second reports how many bytes were put there.
  MutableByteView receive_target_room(Rank peer);
  void arrived_in_place(Rank peer, std::size_t bytes);

  std::size_t copied_bytes() const { return shared_.copied_bytes; }

 private:
  enum class Phase : std::uint8_t { running, flushing, flushed };

  // channels.cpp
  Channel& channel_to(Rank peer);
  [[gnu::cold]] Channel& new_channel(Rank peer);
  Channel& open_channel(Rank peer);
  void keep_live(Channel& channel);
  void keep_in_touch(Channel& channel);
  void tick_by(Instant instant) { next_tick_ = std::min(next_tick_, instant); }
  bool is_due(Instant instant);
  void tend_link(Channel& channel);
  void probe_if_silent(Channel& channel);
  void call_for_credit(Channel& channel);
  [[gnu::cold]] void stop_job(Channel& channel, std::string_view what);

  // sending.cpp
  bool is_short_of_room() const;
  void send_and_copy(Channel& channel, FrameHeader& header, ByteView message);
  void post(Channel& channel);
  void pump(Channel& channel);
  bool write_frames(Channel& channel);
  bool begin_signal(Channel& channel);
  void write_signal(Channel& channel);

  // receiving.cpp
  void read_frames(Channel& channel, ByteView bytes);
  ByteView read_header(Channel& channel, ByteView bytes);
  bool begin_frame(Channel& channel);
  ByteView begin_message(Channel& channel, ByteView bytes);
  void end_frame_if_whole(Channel& channel);
  void count_frame(Channel& channel);
  void acknowledge(Channel& channel);

  // rendezvous.cpp
  void offer(Channel& channel, FrameHeader header, ByteView message, void* context);
  bool serve_request(Channel& channel, const FrameHeader& request);
  static bool begin_chunk(Channel& channel, const FrameHeader& chunk);
  void end_chunk(Channel& channel, const FrameHeader& chunk);

  // dialing.cpp
  bool wants_to_dial(const Channel& channel);
  void consider_dialing(Channel& channel);
  void dial_while_there_is_room();
  bool relays(const Channel& channel) const;
  void dial(Channel& channel, std::uint64_t rounds);
  bool open_link(Channel& channel, std::uint64_t peer_received, bool is_relayed);
  void close_link(Channel& channel);
  void set_state(Channel& channel, Channel::State state, bool is_relayed = false);
  void back_off(Channel& channel);
  bool declines_for_lead(Channel& channel);
  void greet_declined();
  bool make_room_for_link(bool by_force);

  // detours.cpp
  void write_bundles(Channel& channel);
  ByteView read_bundle(Channel& channel, ByteView bytes);
  void take_early_frames(Channel& channel);
  void skip_duplicate(Channel& channel);
  void resend_late_detours(Channel& channel);

  // flush.cpp
  void on_marker(Channel& channel);
  void close_if_markers_met(Channel& channel);
  void finish_flush_if_closed();
  void cut_off_late_peers();

  const Rank self_;
  ChannelsShared shared_;
  std::pmr::vector<Channel*> by_peer_;    // indexed by rank; null until first used
  std::pmr::vector<Channel*> live_;       // includes every channel that has or needs a link
  std::pmr::vector<Channel*> open_;       // exactly the open channels, oldest link first
  std::pmr::deque<Channel*> dial_queue_;  // waiting for a dial; each channel at most once
  std::pmr::vector<Channel*> declined_;   // senders that were ahead when they called
  std::array<ByteView, 128> pieces_;      // scratch space for one write
  Instant now_;                           // the time of the last tick
  Instant next_tick_ = never;             // no later than any timer of a live channel
  std::size_t dials_ = 0;                 // of direct links: those in State::dialing
  std::size_t direct_links_ = 0;          // and those in State::open
  bool crowded_ = false;                  // the last answer of Host::crowded()
  bool orders_await_credit_ = false;
  bool withholding_ = false;  // if false, every link has granted all the credit it has earned
  bool bulk_unacknowledged_ = false;  // some link may have holds_up_memory()

  // No link is opened unless the phase is running. No link is open while it is flushed.
  Phase phase_ = Phase::running;
  Instant flush_deadline_ = never;      // valid while flushing
  Flushed flush_report_;                // the counts of the current or last flush
  std::vector<FromRank> after_resume_;  // messages for the agent; empty unless flushed
};

}  // namespace ferry::protocol::channel
