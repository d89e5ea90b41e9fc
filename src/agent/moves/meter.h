// Counts the bytes of a move's streams, and limits the total bandwidth of all moves that leave a
// node.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "agent/moves/chase_pacer.h"
#include "agent/moves/precopy_pacer.h"
#include "base/stream.h"
#include "base/time.h"

namespace ferry::agent {

struct Meter;

// Shared by all threads that send from one node. Idle time earns no credit, so there is no burst.
class Throttle {
 public:
  void set_rate(std::uint64_t bytes_per_second);

  // Takes a turn for up to `wanted` bytes. Turns are short, so that a cancelled stream ends soon.
  struct Turn {
    std::size_t bytes = 0;
    Instant begins;
  };
  Turn take(std::size_t wanted, Instant now);

  void charge(std::size_t bytes) { charged_bytes_ += bytes; }  // to the next turn

  // Like take(), but for a pre-copy, which also leaves room for the job's own traffic.
  Turn take_yielding(std::size_t wanted, Instant now, const Meter& meter);
  Result<> write_yielding(Stream& stream, ByteView bytes, const Meter& meter);

 private:
  Turn take_at(std::uint64_t rate, std::size_t bytes, Instant now);

  std::atomic<std::uint64_t> bytes_per_second_ = 0;  // 0: no cap
  std::atomic<std::uint64_t> charged_bytes_ = 0;
  std::mutex mutex_;
  Instant free_at_;
  PrecopyPacer pacer_;
  ChasePacer chase_pacer_;
};

struct Meter {
  std::atomic<bool> yielding = false;
  std::atomic<std::uint64_t> planned_bytes_per_second = 0;  // while yielding; 0: as the pacer says
  std::atomic<bool> chases = false;       // while yielding, it goes by the ChasePacer
  std::atomic<bool> shares_cpus = false;  // with running ranks, since none is spare
  std::size_t cpu_count = 1;              // that its streams are spread over
  std::atomic<std::uint64_t> bytes = 0;

  // The bytes that were written without waiting for the throttle. Only these show that the other
  // end still reads, because throttled writes fit into the kernel's buffers for a long time.
  std::atomic<std::uint64_t> unthrottled_bytes = 0;

  // What ended the streams first; it never changes again. With the first two, a copy that has
  // failed had a cause of its own.
  enum class Break : std::uint8_t { none, cancelled_by_copy, stream_error, move_ended };
  std::atomic<Break> first_break = Break::none;

  void note_break(Break cause) {
    Break none = Break::none;
    first_break.compare_exchange_strong(none, cause);
  }
};

std::unique_ptr<Stream> metered(std::unique_ptr<Stream> stream, std::shared_ptr<Meter> meter,
                                std::shared_ptr<Throttle> throttle, std::size_t cpu_place = 0);

}  // namespace ferry::agent
