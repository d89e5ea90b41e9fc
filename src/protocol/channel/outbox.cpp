#include "protocol/channel/outbox.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace ferry::protocol::channel {

namespace {

// MPI keeps a request for each open send, and perhaps a copy of its message.
std::size_t open_send_bytes(std::size_t message_bytes) {
  return 2 * kibibyte + message_bytes;
}

}  // namespace

struct Outbox::Frame {
  FrameHeader header;
  const std::byte* payload = nullptr;
  std::optional<void*> context;
  Frame* next = nullptr;
  bool begun = false;  // on any link
  bool copied = false;
  bool in_link = false;              // implies copied; the open link owns the payload
  std::uint32_t trailing_bytes = 0;  // a copy that is made at once follows in the same block

  bool lent() const { return header.kind == FrameKind::message && !copied; }
  std::size_t wire_bytes() const { return sizeof header + header.payload_bytes(); }
  std::size_t memory_bytes() const { return 2 * sizeof(Frame) + header.payload_bytes(); }

  std::size_t list_from(std::size_t offset, std::span<ByteView> pieces) const {
    std::size_t count = 0;
    if (offset < sizeof header) pieces[count++] = bytes_of(header).subspan(offset);
    const std::size_t skipped = offset - std::min(offset, sizeof header);
    const ByteView rest = ByteView(payload, header.payload_bytes()).subspan(skipped);
    if (!rest.empty()) pieces[count++] = rest;
    return count;
  }
};

Outbox::Outbox(ChannelsShared& shared)
    : shared_(shared),
      offers_(&shared.memory),
      acknowledged_(shared.limits.first_sequence),
      written_(acknowledged_),
      written_ever_(acknowledged_),
      pushed_(acknowledged_) {}

Outbox::~Outbox() {
  for (Frame* frame = oldest_; frame != nullptr; frame = frame->next) frame->context.reset();
  discard_all();
}

void Outbox::push(const FrameHeader& header, ByteView payload, std::optional<void*> context) {
  auto* const frame = new (shared_.memory.allocate(sizeof(Frame)))
      Frame{.header = header, .payload = payload.data(), .context = context};
  append(*frame);
  if (lent_from_ == nullptr) lent_from_ = frame;
  if (!frame->lent()) return;
  ++shared_.lent_messages;
  shared_.open_sends_bytes += open_send_bytes(payload.size());
}

void Outbox::push_offer(const FrameHeader& header, ByteView message, void* context) {
  push(header, message, context);
  turn_into_offer(*newest_, pushed_ - 1);
}

void Outbox::turn_into_offer(Frame& frame, std::uint64_t sequence) {
  offers_.emplace(sequence, Offer{{frame.payload, frame.header.bytes},
                                  static_cast<std::uint8_t>(frame.header.lane),
                                  std::exchange(frame.context, std::nullopt).value_or(nullptr),
                                  frame.header.may_stay != 0});
  staying_offers_ += frame.header.may_stay;
  shared_.staying_offers += frame.header.may_stay;
  frame.header.kind = FrameKind::offer;
  frame.header.urgent = 0;
  --shared_.lent_messages;
}

std::optional<Offer> Outbox::take_offer(std::uint64_t sequence) {
  const auto entry = offers_.extract(sequence);
  if (!entry) return std::nullopt;
  forget_offer(entry.mapped());
  return entry.mapped();
}

void Outbox::forget_offer(const Offer& offer) {
  shared_.open_sends_bytes -= open_send_bytes(offer.message.size());
  staying_offers_ -= offer.may_stay ? 1 : 0;
  shared_.staying_offers -= offer.may_stay ? 1 : 0;
}

void Outbox::give_back_offers() {
  for (const auto& [sequence, offer] : offers_) {
    forget_offer(offer);
    shared_.host.sent(offer.lane, offer.context);
  }
  offers_.clear();
}

void Outbox::push_copy(const FrameHeader& header, ByteView payload) {
  auto* const frame = new (shared_.memory.allocate(sizeof(Frame) + payload.size()))
      Frame{.header = header, .trailing_bytes = static_cast<std::uint32_t>(payload.size())};
  auto* const trail = reinterpret_cast<std::byte*>(frame + 1);
  copy_bytes(payload, trail);
  frame->payload = trail;
  count_copy(*frame);
  append(*frame);
}

void Outbox::push_in_link(const FrameHeader& header, ByteView payload) {
  auto* const frame = new (shared_.memory.allocate(sizeof(Frame)))
      Frame{.header = header, .payload = payload.data(), .in_link = true};
  count_copy(*frame);
  append(*frame);
}

void Outbox::copy_out_of_link() {
  for (Frame* frame = oldest_; frame != nullptr; frame = frame->next) {
    if (std::exchange(frame->in_link, false)) copy_payload(*frame);
  }
}

void Outbox::append(Frame& frame) {
  if (frame.header.is_order()) orders_pushed_ = pushed_ + 1;
  frame.header.sequence = low_half(pushed_++);
  (empty() ? oldest_ : newest_->next) = &frame;
  newest_ = &frame;
  if (cursor_ == nullptr) cursor_ = &frame;
}

// A channel without copies may always make one. So the copies for peers that are away cannot block
// the other channels.
bool Outbox::has_room_for_copy() const {
  return copied_bytes_ == 0 || (copied_bytes_ < shared_.limits.channel_copies_bytes &&
                                shared_.copied_bytes < shared_.limits.rank_copies_bytes);
}

bool Outbox::may_become_offer(const Frame& frame) const {
  return frame.lent() && !frame.begun &&
         (frame.header.may_stay ||
          (frame.header.bytes > short_bytes_max && shared_.host.lets_long_messages_wait()));
}

// A copy can no longer become an offer, so few such messages are copied before they are written.
// But a move should not hold up a program that sends short ones.
bool Outbox::may_copy(const Frame& frame, bool peer_is_away) const {
  if (!has_room_for_copy() || !may_become_offer(frame)) return has_room_for_copy();
  return !peer_is_crowded_ && (copied_bytes_ < shared_.limits.window_bytes ||
                               (peer_is_away && frame.header.bytes <= short_bytes_max));
}

bool Outbox::copy_oldest_lent(bool peer_is_away) {
  while (lent_from_ != nullptr && !lent_from_->lent()) lent_from_ = lent_from_->next;
  if (lent_from_ == nullptr || !may_copy(*lent_from_, peer_is_away)) return false;
  // Only credit can hold back the copies beyond a window.
  if (!lent_from_->begun && copied_bytes_ >= shared_.limits.window_bytes)
    lent_from_->header.may_stay = 0;
  copy_payload(*lent_from_);
  give_back(*lent_from_);
  count_copy(*lent_from_);
  return true;
}

void Outbox::copy_payload(Frame& frame) {
  if (const std::size_t bytes = frame.header.bytes; bytes > 0) {
    void* const own = std::memcpy(shared_.memory.allocate(bytes), frame.payload, bytes);
    frame.payload = static_cast<const std::byte*>(own);
  }
}

void Outbox::count_copy(Frame& frame) {
  frame.copied = true;
  copied_bytes_ += frame.memory_bytes();
  shared_.copied_bytes += frame.memory_bytes();
}

void Outbox::give_back(Frame& frame) {
  if (frame.lent()) {
    --shared_.lent_messages;
    shared_.open_sends_bytes -= open_send_bytes(frame.header.bytes);
  }
  if (frame.context) shared_.host.sent(frame.header.lane, *frame.context);
}

void Outbox::drop_oldest() {
  Frame* const frame = std::exchange(oldest_, oldest_->next);
  if (lent_from_ == frame) lent_from_ = oldest_;
  if (frame->copied) {
    copied_bytes_ -= frame->memory_bytes();
    shared_.copied_bytes -= frame->memory_bytes();
    const std::size_t bytes = frame->in_link ? 0 : frame->header.bytes - frame->trailing_bytes;
    if (bytes > 0) shared_.memory.deallocate(const_cast<std::byte*>(frame->payload), bytes);
  } else {
    give_back(*frame);
  }
  shared_.memory.deallocate(frame, sizeof(Frame) + frame->trailing_bytes);
  ++acknowledged_;
}

bool Outbox::acknowledge(const FrameHeader& header) {
  peer_is_crowded_ = header.crowded;
  return acknowledge_stamp(
      {acknowledged_ + low_half(header.received - acknowledged_), header.credit});
}

bool Outbox::acknowledge_stamp(Stamp stamp) {
  if (stamp.received < acknowledged_ || stamp.received > written_) return false;
  while (acknowledged_ < stamp.received) drop_oldest();
  credit_granted_ = stamp.credit;
  return true;
}

bool Outbox::restart_link(std::uint64_t received) {
  written_ever_ = written_ = std::max(written_ever_, written_);
  if (!acknowledge_stamp({received, shared_.limits.window_bytes})) return false;
  written_ = received;
  cursor_ = oldest_;
  cursor_offset_ = 0;
  credit_spent_ = 0;
  detours_end_ = 0;
  return true;
}

void Outbox::note_detour() {
  if (!has_detours()) first_detour_ = written_ - 1;
  detours_end_ = written_;
}

// The peer counts a frame's credit once, whichever way it comes.
void Outbox::take_back_detours() {
  const std::uint64_t first = std::max(first_detour_, acknowledged_);
  cursor_ = oldest_;
  for (std::uint64_t sequence = acknowledged_; sequence < first; ++sequence)
    cursor_ = cursor_->next;
  written_ever_ = std::max(written_ever_, written_);
  for (const Frame* frame = cursor_; written_ > first; frame = frame->next, --written_)
    credit_spent_ -= frame->header.credit_cost();
  detours_end_ = 0;
}

// The peer acknowledges a resent frame again, so an acknowledgement that is cut here is not lost.
void Outbox::bring_in_order(FrameHeader& header) const {
  const auto ahead = static_cast<std::int32_t>(header.received - low_half(acknowledged_));
  const std::uint64_t received = acknowledged_ + std::max(ahead, 0);
  header.received = low_half(received <= written_ever_ ? std::min(received, written_) : received);
  if (static_cast<std::int32_t>(header.credit - credit_granted_) < 0)
    header.credit = credit_granted_;
}

void Outbox::discard_all() {
  while (!empty()) drop_oldest();
  cursor_ = nullptr;
  cursor_offset_ = 0;
}

std::size_t Outbox::gather_rest_of_frame(std::span<ByteView> pieces) const {
  return inside_frame() ? cursor_->list_from(cursor_offset_, pieces) : 0;
}

std::size_t Outbox::gather(Stamp stamp, bool crowded, std::span<ByteView> pieces) {
  std::size_t count = gather_rest_of_frame(pieces);
  std::int64_t credit_left = credit();
  Frame* frame = inside_frame() ? cursor_->next : cursor_;
  for (; frame != nullptr && count + 2 <= pieces.size(); frame = frame->next) {
    if (peer_is_crowded_ && may_become_offer(*frame))
      turn_into_offer(*frame, written_ + low_half(frame->header.sequence - written_));
    // The last frame may exceed the credit, so that no message is too large for the window.
    if (credit_left <= 0 && frame->header.credit_cost() > 0) break;
    credit_left -= frame->header.credit_cost();
    frame->header.received = low_half(stamp.received);
    frame->header.credit = stamp.credit;
    frame->header.crowded = crowded;
    count += frame->list_from(0, pieces.subspan(count));
  }
  return count;
}

bool Outbox::advance(std::size_t bytes_written) {
  bool begun = false;
  while (bytes_written > 0) {
    if (!inside_frame()) {
      begun = cursor_->begun = true;
      credit_spent_ += cursor_->header.credit_cost();
    }
    const std::size_t step = std::min(bytes_written, cursor_->wire_bytes() - cursor_offset_);
    bytes_written -= step;
    cursor_offset_ += step;
    if (cursor_offset_ < cursor_->wire_bytes()) break;
    cursor_ = cursor_->next;
    cursor_offset_ = 0;
    ++written_;
  }
  return begun;
}

}  // namespace ferry::protocol::channel
