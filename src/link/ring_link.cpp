// A link within a node: a Ring for each direction, and the Inbox of each end.
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

#include "base/own_call.h"
#include "base/packet.h"
#include "link/link.h"
#include "link/ring.h"
#include "link/source.h"

namespace ferry::link {
namespace {

using BlockRecord = Ring::BlockRecord;

// The reader polls these at its position, so prefetches leave them out.
constexpr std::size_t watched_bytes = 2 * line_bytes;
// Beyond this much of a record, the hardware prefetcher takes over.
constexpr std::size_t prefetch_bytes_max = 2 * kibibyte;

// One link leaves half of the blocks to the others. More would not make it faster.
constexpr std::size_t unread_blocks_max = Inbox::blocks_max / 2;
// With so many unread blocks, the reader counts as behind.
constexpr std::size_t unread_blocks_when_behind = 3;
// Small records leave this much of the ring to those that name blocks.
constexpr std::size_t reserved_bytes = 8 * line_bytes;

// Unlike receive_packet(), this leaves the program's heap alone.
ssize_t receive_with_descriptors(int socket, MutableByteView room,
                                 std::optional<Link::Descriptors>& descriptors) {
  std::array numbers{-1, -1};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof numbers)> control;
  iovec body{room.data(), room.size()};
  msghdr header{.msg_iov = &body,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const ssize_t result = own_call(SYS_recvmsg, socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (const cmsghdr* rights = result > 0 ? CMSG_FIRSTHDR(&header) : nullptr) {
    std::memcpy(numbers.data(), CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
    descriptors = {Fd(numbers[0]), Fd(numbers[1])};
  }
  return result;
}

// The end that closes last does this, since only then can no block be added or read.
void give_back_unread_blocks(Ring& ring, Inbox& inbox) {
  if (!ring.control.one_end_is_closed.exchange(true)) return;
  ring.go_to(ring.control.bytes_read);
  while (const std::size_t length = ring.length_ahead(0)) {
    if (Ring::bytes_for(length) > ring.up_to_end().size()) return;
    if (length == Ring::length_of_block_record && inbox.has(ring.block_record().block))
      inbox.give_back(ring.block_record().block);
    ring.advance(Ring::bytes_for(length));
  }
}

class RingLink final : public Link {
 public:
  RingLink(Fd socket, SharedMemory memory, RingEnd end)
      : Link(std::move(socket)),
        memory_(std::move(memory)),
        end_(std::move(end)),
        out_(half(end_.sized_rings ? 0 : 1)),
        in_(half(end_.sized_rings ? 1 : 0)) {}

  ~RingLink() override {
    in_.control.reader_wants_bell = false;
    give_back_unread_blocks(out_, *end_.peer_inbox);
    give_back_unread_blocks(in_, *end_.own_inbox);
  }

  std::size_t write(std::span<const ByteView> pieces) override {
    const std::size_t bytes = total_bytes(pieces);
    const std::size_t written =
        suits_ring(bytes) ? write_record(pieces) : write_parts(pieces, bytes);
    if (written == 0) return 0;
    ring_if_wanted();
    may_have_missed_wish_ = true;
    watch_ = {};
    return written;
  }

  bool has_room() override { return has_free(line_bytes); }

  ReadResult read(Sink& sink, bool signalled) override {
    look_again_for_wish();
    if (signalled) drain_socket();
    const std::uint64_t start = in_.position();
    const std::uint64_t last_block = blocks_read_ + unread_blocks_max;
    while (in_.position() - start < in_.size() && blocks_read_ < last_block) {
      const std::size_t length = in_.length_ahead(0);
      in_.prefetch<false>(line_bytes, watched_bytes);
      if (length == 0) break;
      const ReadResult result =
          length == Ring::length_of_block_record ? read_block(sink) : read_record(sink, length);
      if (result == ReadResult::ended) return result;
      if (result == ReadResult::nothing) break;
      in_.advance(Ring::bytes_for(length));
      in_.control.bytes_read.store(in_.position(), std::memory_order_release);
    }
    watch_ = hung_up_ || may_have_missed_wish_ ? Watch() : in_.watch<Watch>();
    if (in_.position() == start) return hung_up_ ? ReadResult::ended : ReadResult::nothing;
    offer_room();
    return ReadResult::something;
  }

  bool in_memory() const override { return true; }

  bool pass_descriptors(std::array<int, 2> numbers) override {
    return send_packet(socket(), as_bytes("d"), numbers).value_or(false);
  }

  std::uint32_t arm(bool wants_room) override {
    look_again_for_wish();
    in_.control.reader_wants_bell = true;
    if (wants_room) out_.control.writer_sleeps = true;
    return has_input() || (wants_room && has_room()) ? 0 : POLLIN;
  }

 private:
  MutableByteView half(std::size_t index) const {
    const std::size_t bytes = memory_.bytes().size() / 2;
    return memory_.bytes().subspan(index * bytes, bytes);
  }

  // One line stays free, so that the writer may change the word after the last record.
  std::size_t free_bytes() const {
    const std::size_t capacity = out_.size() - line_bytes;
    return capacity - std::min(capacity, out_.position() - peer_read_bytes_);
  }

  // These two look at the reader's counts only when the old values will not do.
  bool has_free(std::size_t bytes) {
    if (free_bytes() < bytes) look_at_reader();
    return free_bytes() >= bytes;
  }
  bool has_unread_blocks(std::size_t count) {
    if (blocks_written_ - peer_read_blocks_ >= count) look_at_reader();
    return blocks_written_ - peer_read_blocks_ >= count;
  }
  void look_at_reader() {
    peer_read_bytes_ = out_.control.bytes_read;
    peer_read_blocks_ = out_.control.blocks_read;
  }

  bool is_small(std::size_t bytes) const { return bytes <= out_.size() / 3; }

  bool suits_ring(std::size_t bytes) {
    return bytes > 0 && growing_ == nullptr && is_small(bytes) &&
           Ring::bytes_for(bytes) <= out_.up_to_end().size() &&
           has_free(Ring::bytes_for(bytes) + reserved_bytes);
  }

  std::size_t write_record(std::span<const ByteView> pieces) {
    const std::size_t bytes = concatenate(pieces, out_.up_to_end().data() + sizeof(Ring::Seal));
    out_.seal(bytes);
    // The next write is likely to be like this one.
    out_.prefetch<true>(watched_bytes, std::min(watched_bytes + bytes, free_bytes()));
    if (free_bytes() < Ring::bytes_for(bytes) + reserved_bytes) __builtin_prefetch(&out_.control);
    return bytes;
  }

  // Without a free block the bytes go through the ring, so no link ever waits for another.
  [[gnu::noinline]] std::size_t write_parts(std::span<const ByteView> pieces, std::size_t bytes) {
    Source source(pieces);
    std::size_t written = add_to_last_block(source);
    while (written < bytes && has_room()) {
      const std::size_t left = bytes - written;
      const bool wants_block = !is_small(left) || !has_free(Ring::bytes_for(left) + reserved_bytes);
      const auto block = wants_block && !has_unread_blocks(unread_blocks_max)
                             ? end_.peer_inbox->take_block(usual_block())
                             : std::nullopt;
      written += block ? write_to_block(source, *block) : write_to_ring(source);
    }
    return written;
  }

  // A link goes round as few blocks as it may fill, which then stay in the caches.
  Inbox::Block usual_block() const {
    return end_.bell + static_cast<Inbox::Block>(blocks_written_ % unread_blocks_max);
  }

  std::size_t write_to_ring(Source& source) {
    const MutableByteView rest = out_.up_to_end();
    const std::size_t bytes =
        source.copy_to(rest.first(std::min(rest.size(), free_bytes())).subspan(sizeof(Ring::Seal)));
    out_.seal(bytes);
    return bytes;
  }

  // A block that may grow costs the reader an atomic operation, so it is only for one who is
  // behind.
  std::size_t write_to_block(Source& source, Inbox::Block block) {
    __builtin_prefetch(&out_.control);
    const auto bytes = static_cast<std::uint32_t>(source.copy_to(end_.peer_inbox->bytes_of(block)));
    const bool may_grow = bytes < Inbox::block_bytes &&
                          (is_small(bytes) || has_unread_blocks(unread_blocks_when_behind));
    BlockRecord& record = out_.block_record();
    record.block = block;
    record.filled_bytes.store(bytes | (may_grow ? BlockRecord::may_grow : 0),
                              std::memory_order_relaxed);
    out_.seal(Ring::length_of_block_record);
    growing_ = may_grow ? &record : nullptr;
    growing_room_ = end_.peer_inbox->bytes_of(block).subspan(bytes);
    ++blocks_written_;
    return bytes;
  }

  std::size_t add_to_last_block(Source& source) {
    BlockRecord* const record = std::exchange(growing_, nullptr);
    const auto state = [this] {
      return static_cast<std::uint32_t>(Inbox::block_bytes - growing_room_.size()) |
             (growing_room_.empty() ? 0 : BlockRecord::may_grow);
    };
    std::uint32_t unread = state();
    if (record == nullptr || !record->filled_bytes.compare_exchange_strong(unread, 0)) return 0;
    const std::size_t bytes = source.copy_to(growing_room_);
    growing_room_ = growing_room_.subspan(bytes);
    record->filled_bytes.store(state(), std::memory_order_release);
    if (!growing_room_.empty()) growing_ = record;
    return bytes;
  }

  bool has_input() const {
    const std::size_t length = in_.length_ahead(0);
    return length == Ring::length_of_block_record ? in_.block_record().filled_bytes != 0
                                                  : length != 0;
  }

  ReadResult read_record(Sink& sink, std::size_t length) {
    const ByteView rest = in_.up_to_end().subspan(sizeof(Ring::Seal));
    if (length > rest.size()) return ReadResult::ended;
    in_.prefetch<false>(watched_bytes, std::min(length, prefetch_bytes_max));
    sink.take(rest.first(length));
    return ReadResult::something;
  }

  [[gnu::noinline]] ReadResult read_block(Sink& sink) {
    BlockRecord& record = in_.block_record();
    const Inbox::Block block = record.block;
    std::uint32_t bytes = record.filled_bytes;
    if (bytes >= BlockRecord::may_grow) bytes = record.filled_bytes &= ~BlockRecord::may_grow;
    if (bytes == 0) return ReadResult::nothing;
    Inbox& inbox = *end_.own_inbox;
    if (!inbox.has(block) || bytes > Inbox::block_bytes) return ReadResult::ended;
    const ByteView filled = inbox.bytes_of(block).first(bytes);
    for (std::size_t at = 0; at < std::min(filled.size(), prefetch_bytes_max); at += line_bytes)
      __builtin_prefetch(&filled[at]);
    sink.take(filled);
    inbox.give_back(block);
    in_.control.blocks_read.store(++blocks_read_, std::memory_order_release);
    return ReadResult::something;
  }

  // Wakes a sleeping writer. A writer sleeps only on a full ring, and the reader calls this while
  // it empties the ring. The fence pairs with arm().
  void offer_room() {
    if (in_.position() - room_offered_at_ < in_.size() / 4) return;
    room_offered_at_ = in_.position();
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (take_wish(in_.control.writer_sleeps)) signal();
  }

  // write() has no fence, because a fence would stall the program until the record's cache line has
  // arrived. So write() can miss a reader that arms the link at that very moment. This checks
  // again, when the link is next read or armed. The fence pairs with arm(): either the reader sees
  // the new data, or this side sees its wish.
  void look_again_for_wish() {
    if (!std::exchange(may_have_missed_wish_, false)) return;
    std::atomic_thread_fence(std::memory_order_seq_cst);
    ring_if_wanted();
  }

  void ring_if_wanted() {
    if (take_wish(out_.control.reader_wants_bell))
      end_.peer_inbox->ring(end_.bell, [this] { return signal(); });
  }

  static bool take_wish(std::atomic<bool>& wish) {
    return wish.load(std::memory_order_relaxed) && wish.exchange(false);
  }

  bool signal() const {
    return own_call(SYS_sendto, socket(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT) == 1;
  }

  void drain_socket() {
    std::array<std::byte, 64> wakeups;
    const ssize_t result = receive_with_descriptors(socket(), wakeups, passed_descriptors);
    hung_up_ |= result == 0 || (result < 0 && errno != EAGAIN);
  }

  SharedMemory memory_;
  RingEnd end_;
  Ring out_;
  Ring in_;
  std::uint64_t blocks_written_ = 0;
  std::uint64_t blocks_read_ = 0;
  std::uint64_t peer_read_bytes_ = 0;  // these two are old values from out_.control
  std::uint64_t peer_read_blocks_ = 0;
  BlockRecord* growing_ = nullptr;  // the last record, if its block may still grow
  MutableByteView growing_room_;    // what is left of that block
  std::uint64_t room_offered_at_ = 0;
  bool may_have_missed_wish_ = false;
  bool hung_up_ = false;
};

}  // namespace

Result<> size_rings(int memory, std::size_t ring_bytes) {
  if (lseek(memory, 0, SEEK_END) > 0) return {};
  if (ftruncate(memory, static_cast<off_t>(2 * ring_bytes)) != 0 && errno != EPERM)
    return fail_errno("cannot size a ring");
  fcntl(memory, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK);
  return {};
}

Result<std::unique_ptr<Link>> make_ring_link(Fd socket, int memory, RingEnd end) {
  SharedMemory rings = FERRY_TRY(SharedMemory::map(memory));
  const std::size_t bytes = rings.bytes().size();
  if (bytes < 2 * ring_bytes_min || !std::has_single_bit(bytes))
    return fail("{} bytes do not make two rings", bytes);
  return std::make_unique<RingLink>(std::move(socket), std::move(rings), std::move(end));
}

}  // namespace ferry::link
