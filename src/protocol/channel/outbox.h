// The numbered frames of one channel, kept from the send until the acknowledgement.
//
// A payload that is not copied at once is "lent": it stays in the sender's buffer. The buffer is
// given back when the payload has been copied or acknowledged, whichever comes first.
#pragma once

#include <map>
#include <optional>

#include "protocol/channel/frame.h"
#include "protocol/channel/host.h"

namespace ferry::protocol::channel {

// The flow control that this end reports for the opposite direction.
struct Stamp {
  std::uint64_t received = 0;
  std::uint32_t credit = 0;
  bool operator==(const Stamp&) const = default;
};

// A large message that waits in its sender's buffer for a request.
struct Offer {
  ByteView message;
  std::uint8_t lane = 0;
  void* context = nullptr;
  bool may_stay = false;
};

class Outbox {
 public:
  explicit Outbox(ChannelsShared& shared);
  Outbox(const Outbox&) = delete;
  ~Outbox();

  bool empty() const { return oldest_ == nullptr; }
  bool has_offers() const { return !offers_.empty(); }
  std::size_t staying_offers() const { return staying_offers_; }
  bool all_written() const { return cursor_ == nullptr; }
  bool holds_orders() const { return written_ < orders_pushed_; }
  bool inside_frame() const { return cursor_offset_ > 0; }
  std::size_t copied_bytes() const { return copied_bytes_; }

  std::uint64_t next_sequence() const { return pushed_; }
  bool has_credit() const { return credit() > 0; }

  // Host::sent() is called if there is a context.
  void push(const FrameHeader& header, ByteView payload, std::optional<void*> context);
  void push_copy(const FrameHeader& header, ByteView payload);

  // The payload is Host::last_write(), and counts as a copy. Call copy_out_of_link() before the
  // link closes. A payload that the link has overwritten by then is never sent again: the peer has
  // received its frame, and says so when the next link opens.
  void push_in_link(const FrameHeader& header, ByteView payload);
  void copy_out_of_link();

  void push_offer(const FrameHeader& header, ByteView message, void* context);
  std::optional<Offer> take_offer(std::uint64_t sequence);
  void give_back_offers();

  bool has_room_for_copy() const;
  bool copy_oldest_lent(bool peer_is_away);

  // These return false if the peer acknowledges a frame that was never sent, or takes an
  // acknowledgement back.
  [[nodiscard]] bool acknowledge(const FrameHeader& header);
  [[nodiscard]] bool restart_link(std::uint64_t received);
  void discard_all();

  // The newest frame has taken a detour, and counts as written. Call take_back_detours() before any
  // later frame is written on the link, so that the link never has a gap.
  void note_detour();
  bool has_detours() const { return acknowledged_ < detours_end_; }
  void take_back_detours();
  std::uint64_t acknowledged() const { return acknowledged_; }
  // Makes a stamp that a detour has overtaken, or that is ahead of a resend, fit acknowledge().
  void bring_in_order(FrameHeader& header) const;

  // Lists what to write next, as far as the credit goes, and returns the number of pieces. For a
  // crowded peer, long messages and those that may stay become offers.
  std::size_t gather(Stamp stamp, bool crowded, std::span<ByteView> pieces);
  std::size_t gather_rest_of_frame(std::span<ByteView> pieces) const;

  // Returns whether a frame was begun, so that the peer will see the stamp.
  bool advance(std::size_t bytes_written);

 private:
  struct Frame;
  std::int32_t credit() const { return static_cast<std::int32_t>(credit_granted_ - credit_spent_); }
  bool acknowledge_stamp(Stamp stamp);
  void append(Frame& frame);
  void turn_into_offer(Frame& frame, std::uint64_t sequence);
  void forget_offer(const Offer& offer);
  bool may_become_offer(const Frame& frame) const;
  bool may_copy(const Frame& frame, bool peer_is_away) const;
  void copy_payload(Frame& frame);
  void count_copy(Frame& frame);
  void give_back(Frame& frame);
  void drop_oldest();

  ChannelsShared& shared_;
  std::pmr::map<std::uint64_t, Offer> offers_;  // not yet requested, by sequence number
  Frame* oldest_ = nullptr;     // has the sequence number acknowledged_; null if there is no frame
  Frame* newest_ = nullptr;     // valid unless the outbox is empty
  Frame* lent_from_ = nullptr;  // no message before this one is still in its sender's buffer
  Frame* cursor_ = nullptr;     // the first frame that is not fully written to the current link
  std::size_t cursor_offset_ = 0;   // the bytes of that frame that are written
  std::size_t copied_bytes_ = 0;    // this channel's part of ChannelsShared::copied_bytes
  std::size_t staying_offers_ = 0;  // and of ChannelsShared::staying_offers
  // Sequence numbers, each that of the first frame for which the name is not yet true.
  // acknowledged_ <= pushed_, and on an open link acknowledged_ <= written_ <= pushed_.
  std::uint64_t acknowledged_;
  std::uint64_t written_;       // to the current link, or else the last link
  std::uint64_t written_ever_;  // before the last resend; never falls
  std::uint64_t pushed_;
  std::uint64_t first_detour_ = 0;    // the written frames from this one on have taken detours,
  std::uint64_t detours_end_ = 0;     // if has_detours(); this is then written_
  std::uint64_t orders_pushed_ = 0;   // the frame after the newest order
  std::uint32_t credit_granted_ = 0;  // by the peer on the current link, modulo 2^32
  std::uint32_t credit_spent_ = 0;    // exceeds credit_granted_ by less than one frame
  bool peer_is_crowded_ = false;      // as its last header said, on whichever link
};

}  // namespace ferry::protocol::channel
