// One direction of a link within a node, as one of its ends sees it: a ring of records.
//
// A record starts on a cache line with a word called its seal. The seal is stored last, and holds
// the record's length and its position in the stream. The reader polls that word. A value that is
// left from an earlier lap holds another position. So nothing has to be cleared, and a small
// message moves one cache line, once. The memory holds no pointer, pid or time, because the two
// ranks share none of them.
//
// The ring is small. A record whose bytes do not fit it names a block of the reader's Inbox.
#pragma once

#include "link/inbox.h"

namespace ferry::link {

class Ring {
 public:
  using Seal = std::uint64_t;
  static constexpr int seal_length_bits = 16;
  static constexpr std::size_t length_of_block_record = (1 << seal_length_bits) - 1;

  // While the reader is behind, the writer adds to its last block, so that many small messages
  // take one line and one block. Either end first clears `may_grow`, and only the writer sets it.
  struct BlockRecord {
    static constexpr std::uint32_t may_grow = 1U << 31;
    Seal seal;
    Inbox::Block block;
    std::atomic<std::uint32_t> filled_bytes;  // with may_grow; 0 while the writer adds bytes
  };

  // Two lines apart, because processors fetch lines in pairs.
  struct Control {
    alignas(2 * line_bytes) std::atomic<std::uint64_t> bytes_read;
    std::atomic<std::uint64_t> blocks_read;
    alignas(2 * line_bytes) std::atomic<bool> reader_wants_bell;
    std::atomic<bool> writer_sleeps;
    std::atomic<bool> one_end_is_closed;
  };

  explicit Ring(MutableByteView memory)
      : control(*reinterpret_cast<Control*>(memory.last(sizeof(Control)).data())),
        memory_(memory.first(memory.size() - sizeof(Control))) {}

  static constexpr std::size_t bytes_for(std::size_t length) {
    if (length == length_of_block_record) return line_bytes;
    return (sizeof(Seal) + length + line_bytes - 1) & ~(line_bytes - 1);
  }

  std::size_t size() const { return memory_.size(); }
  std::uint64_t position() const { return position_; }  // from the start of the link
  MutableByteView up_to_end() const { return memory_.subspan(offset_); }
  BlockRecord& block_record() const { return *reinterpret_cast<BlockRecord*>(line_ahead(0)); }

  void advance(std::size_t bytes) {
    position_ += bytes;
    offset_ = offset_ahead(bytes);
  }

  void go_to(std::uint64_t position) {
    position_ = position / line_bytes * line_bytes;
    offset_ = position_ % size();
  }

  // The length of the record that starts there in this lap, or zero if there is none.
  std::size_t length_ahead(std::size_t bytes) const {
    const Seal length = seal_ahead(bytes).load() ^ seal_for(position_ + bytes, 0);
    return length >> seal_length_bits == 0 ? length : 0;
  }

  // What to watch for the record at the position. Nothing, if that is there already.
  template <class Watch>
  Watch watch() const {
    const Seal old = seal_ahead(0).load();
    if (length_ahead(0) != 0) return {};
    return {reinterpret_cast<Seal*>(line_ahead(0)), old, line_ahead(line_bytes)};
  }

  // Publishes the record at the position, and advances. The line after it must be free.
  void seal(std::size_t length) {
    const std::size_t bytes = bytes_for(length);
    const bool old_payload_passes_for_seal = length_ahead(bytes) != 0;
    if (old_payload_passes_for_seal) seal_ahead(bytes).store(0, std::memory_order_relaxed);
    seal_ahead(0).store(seal_for(position_, length), std::memory_order_release);
    advance(bytes);
  }

  // Moving a cache line between cores takes longer than a message takes through all of ferry.
  template <bool for_writing>
  void prefetch(std::size_t from_bytes, std::size_t to_bytes) const {
    for (std::size_t at = from_bytes; at < to_bytes; at += line_bytes)
      __builtin_prefetch(line_ahead(at), for_writing);
  }

  Control& control;

 private:
  // For at most one lap.
  std::size_t offset_ahead(std::size_t bytes) const {
    return offset_ + bytes < size() ? offset_ + bytes : offset_ + bytes - size();
  }
  std::byte* line_ahead(std::size_t bytes) const { return &memory_[offset_ahead(bytes)]; }
  std::atomic_ref<Seal> seal_ahead(std::size_t bytes) const {
    return std::atomic_ref(*reinterpret_cast<Seal*>(line_ahead(bytes)));
  }
  static Seal seal_for(std::uint64_t position, std::size_t length) {
    return position / line_bytes << seal_length_bits | length;
  }

  MutableByteView memory_;
  std::uint64_t position_ = 0;
  std::size_t offset_ = 0;  // position_ % size()
};

}  // namespace ferry::link
