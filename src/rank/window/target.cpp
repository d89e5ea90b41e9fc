#include "rank/window/target.h"

#include <bit>

#include "base/check.h"
#include "base/timeouts/rank.h"

namespace ferry::rank::window {
namespace {

// Beyond this, no order is taken until replies have left. They need nothing of their receivers'
// programs, which have posted receives for them.
constexpr std::size_t reply_bytes_max = 8 * mebibyte;

// Never shrinks, so that a buffer is cleared only once.
MutableByteView room_in(Bytes& buffer, std::size_t bytes) {
  if (buffer.size() < bytes) buffer.resize(bytes);
  return std::span(buffer).first(bytes);
}

}  // namespace

// Deletes itself when it is sent.
class Target::Reply final : public Listener {
 public:
  explicit Reply(ByteView contents) : bytes(contents.begin(), contents.end()) {}
  std::size_t memory_bytes() const { return sizeof *this + bytes.size(); }

  void handle(const Completion& /*completion*/) override {
    instance().end_reply(memory_bytes());
    delete this;
  }
  bool is_target() const override { return true; }

  const Bytes bytes;
};

// Never destroyed: the program may use MPI in an exit handler.
Target& Target::instance() {
  static auto& target = *new Target;
  return target;
}

Target::Target() {
  const Lock lock(mutex_);
  await_order();
}

std::uint32_t Target::add(Region region, Signals& signals) {
  const Lock lock(mutex_);
  while (!windows_.emplace(++windows_added_, Exposed{region, signals}).second) {
  }
  return windows_added_;
}

void Target::remove(std::uint32_t number) {
  const Lock lock(mutex_);
  windows_.erase(number);
}

void Target::await(Awaited what, MutableByteView buffer) {
  awaited_ = what;
  const Pattern pattern =
      what == Awaited::order ? Pattern{any_rank, order_tag} : Pattern{origin_, attachment_tag};
  endpoint_.receive(Lane::window, pattern, buffer, context());
}

void Target::await_order() {
  if (reply_bytes_ <= reply_bytes_max) return await(Awaited::order, inbox_);
  awaited_ = Awaited::room_for_replies;
}

void Target::handle(const Completion& completion) {
  const Lock lock(mutex_);
  if (awaited_ == Awaited::order) return take_order(completion);
  if (awaited_ == Awaited::runs) return await_operand();
  if (awaited_ == Awaited::operand) return carry_out(completion.buffer);
  await_order();
}

void Target::take_order(const Completion& completion) {
  FERRY_CHECK(completion.message_bytes <= inbox_.size());
  const auto message = read_order(std::span(inbox_).first(completion.message_bytes));
  FERRY_CHECK(message);
  origin_ = completion.label.peer;
  order_ = message->order;
  if (!order_.action.is_signal()) has_served.store(true, std::memory_order_relaxed);
  runs_.resize(order_.run_count);
  const MutableByteView runs = std::as_writable_bytes(std::span(runs_));
  if (!order_.fits_one_message()) return await(Awaited::runs, runs);
  copy_bytes(message->runs, runs.data());
  carry_out(message->operand);
}

void Target::await_operand() {
  if (order_.is_plain_put() && order_.reply_tag == 0 && runs_.front().count == 1) {
    const std::uintptr_t origin =
        addressed_window().region.origin_of(order_.action, runs_, origin_);
    auto* const place = reinterpret_cast<std::byte*>(origin + runs_.front().offset);
    return await(Awaited::operand_in_place, {place, runs_.front().bytes});
  }
  FERRY_CHECK(order_.operand_bytes <= piece_bytes_max);
  await(Awaited::operand, room_in(operand_, order_.operand_bytes));
}

Target::Exposed& Target::addressed_window() {
  const auto found = windows_.find(order_.window);
  FERRY_CHECK(found != windows_.end());
  return found->second;
}

void Target::carry_out(ByteView operand) {
  if (order_.action.is_signal()) {
    count_signal();
  } else if (order_.action.is_for_lock()) {
    take_lock_order(addressed_window());
  } else {
    const MutableByteView result = room_in(result_, order_.result_bytes);
    if (!runs_.empty())
      addressed_window().region.access(order_.action, {runs_, operand, result}, origin_);
    if (order_.reply_tag != 0) reply(reply_label(), result);
  }
  await_order();
}

// A signal that nobody waits for may come after its window is freed.
void Target::count_signal() {
  const auto found = windows_.find(order_.window);
  if (found == windows_.end()) return;
  Signals& signals = found->second.signals;
  const Action& action = order_.action;
  if (action.kind == Action::Kind::begin_exposure) ++signals.exposures.at(action.argument);
  if (action.kind == Action::Kind::end_access) ++signals.ended_accesses;
  if (action.kind == Action::Kind::barrier) ++signals.barriers.at(action.argument);
}

// If readers always passed a waiting writer, it could starve. If they never did, a reader that
// waits for another could deadlock. So they take turns, in stretches that double: one will be long
// enough for the holders to leave.
bool Target::Exposed::turns_readers_away() const {
  const LockState& locks = region.header->locks;
  if (!locks.has_queue || locks.is_exclusive) return false;
  const std::uint64_t stretches = (Clock::now() - writer_waits_since) / timeouts::first_lock_turn;
  return std::bit_width(stretches) % 2 == 0;
}

void Target::take_lock_order(Exposed& window) {
  using enum Action::Kind;
  const Action::Kind kind = order_.action.kind;
  const std::scoped_lock lock(window.region.header->mutex);
  if (kind == unlock) {
    --window.region.header->locks.holders;
    reply(reply_label(), {});
  } else if (kind == withdraw) {
    std::erase_if(window.lockers, [&](const Locker& locker) {
      if (locker.reply.peer == origin_) answer(locker.reply, Answer::no);
      return locker.reply.peer == origin_;
    });
    reply(reply_label(), {});
  } else if (kind == lock_shared && window.turns_readers_away()) {
    answer(reply_label(), Answer::no);
  } else {
    window.lockers.push_back({reply_label(), kind == lock_exclusive});
  }
  grant_locks(window);
}

void Target::grant_locks(Exposed& window) {
  LockState& locks = window.region.header->locks;
  if (!locks.has_queue || locks.is_exclusive) window.writer_waits_since = Clock::now();
  std::erase_if(window.lockers, [&](const Locker& locker) {
    if (!locks.try_lock(locker.exclusive)) return false;
    answer(locker.reply, Answer::yes);
    return true;
  });
  locks.has_queue = !window.lockers.empty();
}

void Target::reply(const Label& label, ByteView bytes) {
  if (bytes.size() <= Endpoint::inject_bytes_max &&
      endpoint_.try_inject(Lane::window, label, bytes))
    return;
  auto* const reply = new Reply(bytes);
  reply_bytes_ += reply->memory_bytes();
  endpoint_.send(Lane::window, label, reply->bytes, static_cast<Listener*>(reply));
}

void Target::end_reply(std::size_t bytes) {
  const Lock lock(mutex_);
  reply_bytes_ -= bytes;
  if (awaited_ == Awaited::room_for_replies) await_order();
}

}  // namespace ferry::rank::window
