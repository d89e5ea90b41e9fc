// One-sided calls as messages. An origin sends orders, and the target carries them out one at a
// time as they come, which keeps them in sequence.
#pragma once

#include <optional>

#include "rank/window/layout.h"
#include "rank/window/reduction.h"

namespace ferry::rank::window {

// On Lane::window.
constexpr std::uint64_t order_tag = 0;
constexpr std::uint64_t attachment_tag = 1;
constexpr std::uint64_t first_reply_tag = 2;

// An order has two attachments: the runs that it touches in the window, and its operand. If all
// three fit in this size, they travel in one message. Otherwise each has its own message.
constexpr std::size_t order_message_bytes_max = 4 * kibibyte;

// A longer access is cut into pieces with an order each. Only a put from one block to one block,
// which needs no buffer, may have more bytes.
constexpr std::size_t piece_bytes_max = 256 * kibibyte;
constexpr std::size_t piece_runs_max = 4096;

struct Action {
  enum class Kind : std::uint8_t {
    get,
    put,
    accumulate,
    compare_and_swap,  // the operand is the new value, then the one expected
    // These are for the WriterRegister, and the result is its answer.
    join_readers_of_all,
    leave_readers_of_all,
    register_writer,
    // The result of these two is an Answer. After a `no`, the origin asks again.
    lock_shared,
    lock_exclusive,
    withdraw,  // has the origin's request for a lock answered, if it still waits
    unlock,
    // These are signals: the target only counts them.
    begin_exposure,  // MPI_Win_post
    end_access,      // MPI_Win_complete
    barrier,
  };

  Kind kind = Kind::get;
  Operation operation = Operation::none;  // for `accumulate`
  Element element;                        // likewise
  // Of a signal, the sender's rank in the window or a barrier's round. Of an accumulate of reals,
  // the origin's read_float_mode().
  std::uint32_t argument = 0;
  std::int64_t displacement = 0;

  bool is_signal() const { return kind >= Kind::begin_exposure; }
  bool is_for_lock() const { return kind >= Kind::lock_shared && kind <= Kind::unlock; }
};

enum class Answer : std::uint8_t { no, yes };

inline MutableByteView bytes_of(Answer& answer) {
  return std::as_writable_bytes(std::span(&answer, 1));
}

struct Order {
  Action action;
  std::uint32_t window = 0;  // the target's number for it
  std::uint32_t run_count = 0;
  std::uint64_t operand_bytes = 0;
  std::uint64_t reply_tag = 0;     // if not 0: answer when the order is carried out
  std::uint64_t result_bytes = 0;  // of that answer: what the runs held before

  std::size_t whole_bytes() const {
    return sizeof(Order) + run_count * sizeof(Run) + operand_bytes;
  }
  bool fits_one_message() const { return whole_bytes() <= order_message_bytes_max; }
  bool is_plain_put() const { return action.kind == Action::Kind::put && run_count == 1; }
};

// A message that holds an order, and its attachments too if they fit.
struct OrderMessage {
  Order order;
  ByteView runs;
  ByteView operand;
};
std::optional<OrderMessage> read_order(ByteView message);

struct Bounds {
  std::uint64_t bytes = 0;
  std::int64_t displacement_unit = 1;
  bool dynamic = false;  // displacements are addresses

  // The offset from which the runs count. Nothing if one of them leaves the window.
  std::optional<std::int64_t> offset_of(std::int64_t displacement, Runs runs) const;
};

}  // namespace ferry::rank::window
