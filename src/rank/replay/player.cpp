#include "rank/replay/player.h"

#include <unistd.h>

#include <cstring>
#include <thread>

#include "base/timeouts/rank.h"
#include "image/guest/kept_errno.h"

namespace ferry::rank {
namespace {

using replay::LogState;

// A twin that polls this often while the log has a post next will never make that post.
constexpr unsigned calls_out_of_turn_max = 1 << 20;
constinit unsigned calls_out_of_turn = 0;

// Returns how many bytes can be read, once that is at least `bytes`.
std::uint64_t await_log(std::size_t bytes) {
  for (const image::KeptErrno kept;;
       std::this_thread::sleep_for(timeouts::twin_log_poll_interval)) {
    const bool is_closed = replay_control.state == LogState::closed;
    const std::uint64_t available = replay_control.head - replay_control.tail;
    if (available >= bytes) return available;
    if (is_closed) end_twin(LogState::played);
  }
}

void consume(std::size_t bytes) {
  replay_control.tail.store(replay_control.tail + bytes, std::memory_order_release);
  calls_out_of_turn = 0;
}

// A payload may be larger than the ring.
void take(MutableByteView bytes) {
  while (!bytes.empty()) {
    const ByteView part = log_span(replay_control.tail, std::min(await_log(1), bytes.size()));
    std::memcpy(bytes.data(), part.data(), part.size());
    consume(part.size());
    bytes = bytes.subspan(part.size());
  }
}

template <class T>
T take_value() {
  T value;
  take(std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

CallKind next_kind() {
  static_assert(offsetof(Record, kind) == 0);
  await_log(sizeof(Record));
  return static_cast<CallKind>(log_span(replay_control.tail, 1).front());
}

// For a poll or a peek. The rank may have made more empty ones than the log has.
bool comes_next(CallKind kind) {
  const CallKind next = next_kind();
  if (next == CallKind::empty) consume(sizeof(Record));
  if (next != kind && ++calls_out_of_turn > calls_out_of_turn_max) end_twin(LogState::diverged);
  return next == kind;
}

// A short-lived object may lie elsewhere in the twin than in the rank. This table leads from the
// pointers of the rank's post to those of the twin's.
struct Pointers {
  void* context = nullptr;
  std::byte* buffer = nullptr;

  bool operator==(const Pointers&) const = default;
};

struct Translation {
  Pointers of_rank;  // both null if the entry is free
  Pointers of_twin;
};

Translation& find_translation(Pointers of_rank) {
  constexpr std::size_t count = replay::pointer_table_bytes / sizeof(Translation);
  auto* const table = reinterpret_cast<Translation*>(replay::pointer_table_address);
  const std::uint64_t key = reinterpret_cast<std::uintptr_t>(of_rank.context) ^
                            reinterpret_cast<std::uintptr_t>(of_rank.buffer) << 7;
  const std::size_t first = key * 0x9e37'79b9'7f4a'7c15 >> 32;
  for (std::size_t step = 0; step < count / 16; ++step) {
    Translation& entry = table[(first + step) % count];
    if (entry.of_rank == of_rank || entry.of_rank == Pointers()) return entry;
  }
  end_twin(LogState::diverged);
}

void note_pointers(Pointers of_rank, Pointers of_twin) {
  Translation& entry = find_translation(of_rank);
  if (of_twin != of_rank || entry.of_rank == of_rank) entry = {of_rank, of_twin};
}

void translate(Completion& completion) {
  const Pointers of_rank{completion.context, completion.buffer.data()};
  const Translation& entry = find_translation(of_rank);
  if (entry.of_rank != of_rank) return;
  completion.context = entry.of_twin.context;
  completion.buffer = {entry.of_twin.buffer, completion.buffer.size()};
}

}  // namespace

bool play_post(const Post& post) {
  while (next_kind() == CallKind::empty) consume(sizeof(Record));
  const auto record = take_value<Record>();
  if (record.kind != post.kind || record.count != static_cast<std::uint32_t>(post.bytes))
    end_twin(LogState::diverged);
  if (post.kind == CallKind::send || post.kind == CallKind::receive)
    note_pointers({record.context, record.buffer}, {post.context, post.buffer});
  return record.result;
}

std::optional<ProbeResult> play_peek() {
  if (!comes_next(CallKind::peek)) return std::nullopt;
  consume(sizeof(Record));
  return take_value<ProbeResult>();
}

std::size_t play_poll(std::span<Completion> completions) {
  if (!comes_next(CallKind::poll)) return 0;
  const std::size_t count = take_value<Record>().count;
  if (count > completions.size()) end_twin(LogState::diverged);
  for (Completion& completion : completions.first(count)) {
    completion = take_value<Completion>();
    translate(completion);
    take(payload_of(completion));
  }
  return count;
}

std::optional<collectives::Outcome> play_collective(const collectives::Blocks& output) {
  if (!comes_next(CallKind::collective)) return std::nullopt;
  consume(sizeof(Record));
  const auto outcome = take_value<collectives::Outcome>();
  output.for_each_span(take);
  return outcome;
}

void end_twin(LogState state) {
  replay_control.state = state;
  _exit(0);
}

}  // namespace ferry::rank
