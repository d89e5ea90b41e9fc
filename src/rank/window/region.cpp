#include "rank/window/region.h"

#include <fmt/core.h>
#include <sched.h>

#include <mutex>

#include "base/check.h"
#include "rank/pmi/start_up.h"
#include "rank/window/float_mode.h"

namespace ferry::rank::window {
namespace {

// Below this size, one pass over gathered blocks is faster than a call for each block.
constexpr std::size_t block_bytes_in_place_min = 64;

void reduce_in_place(Reduction* reduction, ByteView operand, std::uintptr_t origin, Runs runs) {
  for (const Run& run : runs) {
    for (std::uint64_t block = 0; block < run.count && !operand.empty(); ++block) {
      const ByteView part = operand.first(std::min(run.bytes, operand.size()));
      reduction(part, reinterpret_cast<std::byte*>(origin + run.offset + block * run.stride));
      operand = operand.subspan(part.size());
    }
  }
}

[[gnu::noinline]] void reduce(const Action& action, ByteView operand, std::uintptr_t origin,
                              Runs runs) {
  Reduction* const reduction = find_reduction(action.operation, action.element);
  FERRY_CHECK(reduction != nullptr);
  std::optional<InFloatMode> float_mode;
  if (action.element.has_reals()) float_mode.emplace(action.argument, action.element.bytes >= 16);
  const auto is_worth_a_call = [&](const Run& run) {
    return run.bytes >= block_bytes_in_place_min && run.bytes % action.element.bytes == 0;
  };
  if ((runs.size() == 1 && runs.front().count == 1) || std::ranges::all_of(runs, is_worth_a_call))
    return reduce_in_place(reduction, operand, origin, runs);
  const auto gathered = std::make_unique_for_overwrite<std::byte[]>(operand.size());
  pack(origin, runs, {gathered.get(), operand.size()});
  reduction(operand, gathered.get());
  unpack({gathered.get(), operand.size()}, origin, runs);
}

bool overlap(ByteView one, ByteView other) {
  return !one.empty() && !other.empty() && std::less()(one.data(), other.data() + other.size()) &&
         std::less()(other.data(), one.data() + one.size());
}

[[noreturn, gnu::cold, gnu::noinline]] void refuse_access(const Action& action,
                                                          const Bounds& bounds,
                                                          std::uint32_t origin_rank) {
  pmi::refuse(fmt::format(
      "a one-sided call of rank {}, at displacement {}, reaches outside a window of {} bytes",
      origin_rank, action.displacement, bounds.bytes));
}

}  // namespace

// The holder may have lost its core.
void SpinLock::lock_slowly() {
  constexpr unsigned spins_per_yield = 256;
  for (unsigned spins = 1;
       held_.load(std::memory_order_relaxed) || held_.exchange(true, std::memory_order_acquire);
       ++spins) {
    if (spins % spins_per_yield == 0) sched_yield();
    __builtin_ia32_pause();
  }
}

bool LockState::try_lock(bool exclusive) {
  if (holders > 0 && (is_exclusive || exclusive)) return false;
  ++holders;
  is_exclusive = exclusive;
  return true;
}

Answer WriterRegister::apply(Action::Kind kind) {
  if (kind == Action::Kind::register_writer) {
    has_writers = true;
    return readers_of_all == 0 ? Answer::yes : Answer::no;
  }
  if (kind == Action::Kind::join_readers_of_all && has_writers) return Answer::no;
  readers_of_all += kind == Action::Kind::join_readers_of_all ? 1 : -1;
  return Answer::yes;
}

std::uintptr_t Region::origin_of(const Action& action, Runs runs, std::uint32_t origin_rank) const {
  const std::optional<std::int64_t> offset = header->bounds.offset_of(action.displacement, runs);
  if (!offset) refuse_access(action, header->bounds, origin_rank);
  return base + *offset;
}

void Region::access(const Action& action, const Piece& piece, std::uint32_t origin_rank) const {
  auto [runs, operand, result] = piece;
  const std::uintptr_t origin = origin_of(action, runs, origin_rank);
  if (action.kind == Action::Kind::get) return pack(origin, runs, result);
  if (action.kind == Action::Kind::put) return unpack(operand, origin, runs);
  Bytes copy;  // an order has the operand as it was before the result was written
  if (overlap(operand, result)) [[unlikely]]
    operand = copy = Bytes(operand.begin(), operand.end());
  const std::scoped_lock lock(header->mutex);
  if (action.kind > Action::Kind::compare_and_swap) [[unlikely]]
    return void(
        std::ranges::fill(result, static_cast<std::byte>(header->writers.apply(action.kind))));
  pack(origin, runs, result);
  if (action.kind == Action::Kind::compare_and_swap) {
    const std::size_t bytes = operand.size() / 2;
    if (std::ranges::equal(result, operand.last(bytes))) unpack(operand.first(bytes), origin, runs);
  } else if (action.operation == Operation::replace) {
    unpack(operand, origin, runs);
  } else if (!operand.empty()) {
    reduce(action, operand, origin, runs);
  }
}

}  // namespace ferry::rank::window
