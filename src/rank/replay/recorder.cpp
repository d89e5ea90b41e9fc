#include "rank/replay/recorder.h"

#include <x86intrin.h>

#include <cstring>

namespace ferry::rank {
namespace {

using replay::LogState;

// Empty polls decide where a loop of tests ends, so they are in the log. But a twin must not spend
// as long on a wait as the rank did, so only the first few of a run without work between are.
constexpr unsigned empty_records_in_a_row_max = 8;
constexpr std::uint64_t cycles_that_count_as_work = 5000;

constinit std::atomic<unsigned> empty_calls_in_a_row = 0;
constinit std::atomic<std::uint64_t> last_call_ended_at = 0;  // in cycles

// The record of one call. The host sees all of it or nothing.
class LogWriter {
 public:
  // The host may have ended the recording since the caller looked.
  LogWriter() {
    const bool is_alone = replay_control.recorders++ == 0;
    if ((replay_control.requests & replay::record) == 0) return;
    if (!is_alone) replay_control.state = LogState::concurrent_calls;
    is_open_ = replay_control.state == LogState::open;
  }
  LogWriter(const LogWriter&) = delete;

  ~LogWriter() {
    if (is_open_) replay_control.head.store(head_, std::memory_order_release);
    last_call_ended_at.store(__rdtsc(), std::memory_order_relaxed);
    --replay_control.recorders;
  }

  void append(ByteView bytes) {
    if (is_open_ && head_ + bytes.size() - replay_control.tail > replay_control.log_bytes) {
      replay_control.state = LogState::overflowed;
      is_open_ = false;
    }
    while (is_open_ && !bytes.empty()) {
      const MutableByteView room = log_span(head_, bytes.size());
      std::memcpy(room.data(), bytes.data(), room.size());
      head_ += room.size();
      bytes = bytes.subspan(room.size());
    }
  }

  template <class T>
  void append_value(const T& value) {
    append(std::as_bytes(std::span(&value, 1)));
  }

  void begin(const Record& record) {
    const unsigned earlier = empty_calls_in_a_row.load(std::memory_order_relaxed);
    const bool is_empty = record.kind == CallKind::empty;
    if (is_empty && earlier == empty_records_in_a_row_max) return;
    empty_calls_in_a_row.store(is_empty ? earlier + 1 : 0, std::memory_order_relaxed);
    append_value(record);
  }

 private:
  std::uint64_t head_ = replay_control.head;
  bool is_open_ = false;
};

}  // namespace

void note_call_start() {
  if (__rdtsc() - last_call_ended_at.load(std::memory_order_relaxed) > cycles_that_count_as_work)
    empty_calls_in_a_row.store(0, std::memory_order_relaxed);
}

void record_post(const Post& post, bool result) {
  LogWriter().begin(
      {post.kind, result, static_cast<std::uint32_t>(post.bytes), post.context, post.buffer});
}

void record_peek(const std::optional<ProbeResult>& found) {
  LogWriter writer;
  writer.begin({found ? CallKind::peek : CallKind::empty});
  if (found) writer.append_value(*found);
}

void record_poll(std::span<const Completion> completions) {
  LogWriter writer;
  writer.begin({.kind = completions.empty() ? CallKind::empty : CallKind::poll,
                .count = static_cast<std::uint32_t>(completions.size())});
  for (const Completion& completion : completions) {
    writer.append_value(completion);
    writer.append(payload_of(completion));
  }
}

void record_collective(const collectives::Outcome& outcome, const collectives::Blocks& output) {
  LogWriter writer;
  writer.begin({CallKind::collective});
  writer.append_value(outcome);
  output.for_each_span([&](ByteView span) { writer.append(span); });
}

}  // namespace ferry::rank
