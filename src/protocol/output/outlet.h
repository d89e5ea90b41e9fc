// The agent's end of one output stream of one rank. It sends whole lines, and keeps each byte until
// the launcher has written it.
#pragma once

#include "base/time.h"
#include "protocol/output/messages.h"

namespace ferry::protocol::output {

class Outlet {
 public:
  static constexpr std::size_t capacity_bytes = 4 * chunk_bytes_max;

  Outlet(StreamId stream, std::uint64_t offset);

  std::size_t room() const { return capacity_bytes - kept_.size(); }
  void append(ByteView bytes);
  void flush();  // also releases an unfinished line

  std::optional<Chunk> next_chunk();
  void take(const Receipt& receipt);
  void rewind();  // sends again all that is not acknowledged

  // Call this every timeouts::output_tick. It returns a request for a receipt if one is overdue. It
  // also releases an unfinished line after a while, unless the rank is frozen and so cannot finish
  // the line.
  std::optional<Chunk> tick(bool frozen);

  std::uint64_t acknowledged() const { return acknowledged_; }
  // While earlier lines are unacknowledged, the rest of a line may be waiting in a full pipe.
  bool awaits_end_of_line() const { return released_ == acknowledged_ && released_ < end(); }
  ByteView kept() const { return kept_; }
  std::size_t bytes_in_flight() const { return sent_ - acknowledged_; }

 private:
  std::uint64_t end() const { return acknowledged_ + kept_.size(); }

  StreamId stream_;
  Bytes kept_;  // the bytes from acknowledged_ to end(); at most capacity_bytes
  // Offsets in the stream: acknowledged_ <= sent_ <= released_ <= end().
  std::uint64_t acknowledged_;  // written by the launcher; never falls
  std::uint64_t sent_;          // falls back when bytes must be sent again
  std::uint64_t released_;      // may be sent: whole lines, a full chunk, or what flush() released
  std::uint64_t flushed_;       // end() at the last flush()
  std::uint32_t ticks_without_output_ = 0;    // counted while only an unfinished line waits
  std::uint32_t ticks_without_progress_ = 0;  // counted while bytes are in flight
};

}  // namespace ferry::protocol::output
