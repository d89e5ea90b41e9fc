// The memory through which a rank's library and its hosts run a replay.
//
// At the source the library records the rank's inputs in a log. At the destination a twin, which is
// a sandboxed copy of the rank, replays the log. A twin only predicts pages, so nothing here can
// change a result. The hosts read and write these fields from outside, and trust none of them.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/bytes.h"

namespace ferry::replay {

// Addresses that the kernel's allocator does not pick. The hosts map them during a replay.
constexpr std::uint64_t pointer_table_address = 0x2001'0000'0000;  // only the twin uses it
constexpr std::uint64_t pointer_table_bytes = 2 * mebibyte;
constexpr std::uint64_t log_address = pointer_table_address + pointer_table_bytes;
constexpr std::uint64_t log_bytes_max = 4096 * mebibyte;

// The destination holds this much of the log. The rest waits at the source.
constexpr std::uint64_t twin_log_bytes = 16 * mebibyte;

constexpr std::uint64_t no_home_cpu = UINT64_MAX;

// The bits of Control::requests.
enum Request : std::uint64_t {
  park = 1,    // wait at the start of the next call
  record = 2,  // append the outcome of each call to the log
  play = 4,    // this is a twin: take the outcome of each call from the log
};

enum class LogState : std::uint64_t {
  open,
  overflowed,        // at the source: the host has not read the log fast enough
  concurrent_calls,  // at the source: two threads were in calls at once
  unpolled_orders,   // at the source: the service thread has carried out a one-sided call
  closed,            // at the destination: no more records will come
  played,            // at the destination: the twin has reached the end of the closed log
  diverged,          // at the destination: the twin has made another call than the log has
};

// Each field has one writer at a time, so relaxed loads and stores suffice for the counters.
template <template <class> class Field>
struct BasicControl {
  static constexpr std::uint64_t valid = 0x6665'7272'7920'7270;
  std::uint64_t mark = valid;
  Field<std::uint64_t> requests = 0;  // written by the host

  // Written by the library at all times. The counters only grow.
  Field<std::uint64_t> caller = 0;  // a thread that is inside a call, or zero
  Field<std::uint64_t> last_caller = 0;
  Field<std::uint64_t> caller_changes = 0;  // calls from another thread than the call before
  Field<std::uint64_t> completions = 0;
  Field<std::uint64_t> received_bytes = 0;
  Field<std::uint64_t> lent_windows = 0;  // not a counter; other ranks write to these directly
  Field<std::uint64_t> serving = 0;  // nor this; the service thread may be carrying out an order

  // The host may unmap the log only while the process is stopped and `recorders` is zero.
  Field<std::uint64_t> recorders = 0;  // threads that may be writing to the log
  Field<std::uint64_t> parked = 0;     // a thread waits because of Request::park

  // The log is a ring, and tail <= head <= tail + log_bytes.
  Field<LogState> state = LogState::open;
  Field<std::uint64_t> log_bytes = 0;  // a power of two; the host sets it in a stopped process
  Field<std::uint64_t> head = 0;       // bytes written
  Field<std::uint64_t> tail = 0;       // bytes read

  // Set by the host for a drain of a full node. It ends with the drain.
  Field<std::uint64_t> home_cpu = no_home_cpu;
};

template <class T>
using Plain = T;
using Control = BasicControl<std::atomic>;  // in the rank
using ControlCopy = BasicControl<Plain>;    // as a host has read it
static_assert(sizeof(Control) == sizeof(ControlCopy));

// What the log takes for each completion, beside its payload: a post, a poll and the completion.
constexpr std::uint64_t log_bytes_per_completion = 128;

}  // namespace ferry::replay
