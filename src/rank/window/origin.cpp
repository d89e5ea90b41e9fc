#include "rank/window/origin.h"

#include "base/timeouts/rank.h"
#include "rank/lent_memory.h"
#include "rank/window/progress.h"

namespace ferry::rank::window {
namespace {

constexpr std::uint32_t orders_between_tries_to_draw_level = 256;

// Goes through the operand or the result of an access.
class Stream {
 public:
  explicit Stream(const Data& data) : data_(data) {
    if (!data.is_contiguous()) cursor_.emplace(data.type->layout, data.count, data.type->extent);
  }

  // The next bytes: in the program's memory if they are contiguous there. Otherwise they are
  // `buffer`, and `runs` says where they belong.
  MutableByteView next(std::uint64_t bytes, Bytes& buffer, std::vector<Run>& runs) {
    runs.clear();
    if (!cursor_) return data_.part(std::exchange(done_, done_ + bytes), bytes);
    buffer.resize(cursor_->take(bytes, runs));
    return buffer;
  }

 private:
  const Data& data_;
  std::optional<Cursor> cursor_;
  std::uint64_t done_ = 0;
};

// Only the bytes that the origin has data or room for.
std::uint64_t bytes_touched_by(const Access& access) {
  return std::min(access.in_window.bytes(),
                  std::max(access.operand.bytes(), access.result.bytes()));
}

}  // namespace

Datatype::Datatype(LayoutPtr own_layout, std::int64_t own_extent, Element own_element)
    : layout(std::move(own_layout)),
      extent(own_extent),
      element(own_element),
      bytes(layout->bytes()) {
  if (const Run* const block = layout->only_block()) block_offset = block->offset;
}

Origin::Origin(std::vector<Address> addresses, int own_rank, Region own_region,
               std::vector<Region> shared_regions)
    : orders_(std::move(addresses)),
      own_rank_(own_rank),
      own_job_rank_(orders_.address(own_rank).rank),
      own_region_(own_region),
      shared_regions_(std::move(shared_regions)) {}

// Each visit begins with a fence, as each message and MPI_Win_sync does. So no later access can
// pass an earlier one's stores, and a flush needs no fence of its own.
template <class Work>
bool Origin::visit(int target, Work work) {
  if (target == own_rank_ || !shared_regions_.empty()) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return work(target == own_rank_ ? own_region_ : shared_regions_[target]);
  }
  const Address& address = orders_.address(target);
  if (address.lent_at == Address::not_lent) return false;
  const BorrowedMemory::Visit visit(address.rank);
  const std::uint64_t header_end = address.lent_at + sizeof(RegionHeader);
  std::byte* memory = visit.memory_up_to(header_end);
  if (memory == nullptr) return false;
  const auto header = [&] { return reinterpret_cast<RegionHeader*>(memory + address.lent_at); };
  memory = visit.memory_up_to(header_end + header()->bounds.bytes);
  return memory != nullptr &&
         work(Region{header(), reinterpret_cast<std::uintptr_t>(memory + header_end)});
}

// Nothing may overtake an order.
template <class Work>
bool Origin::visit_in_sequence(int target, Work work) {
  return orders_.is_level(target) && visit(target, work);
}

bool Origin::is_within_reach(int target) {
  return visit(target, [](const Region&) { return true; });
}

[[gnu::flatten]] void Origin::access(int target, const Access& access) {
  const auto& [action, in_window, operand, result, ticket] = access;
  const std::uint64_t bytes = bytes_touched_by(access);
  if (bytes == 0) return;
  const bool is_one_piece =
      in_window.is_contiguous() && operand.is_contiguous() && result.is_contiguous() &&
      (bytes <= piece_bytes_max || (action.kind == Action::Kind::put && !is_within_reach(target)));
  if (!is_one_piece) return access_in_pieces(target, access);
  const Run run{*in_window.type->block_offset, bytes};
  access_piece(target, action, {{&run, 1}, operand.part(0, bytes), result.part(0, bytes)},
               {.ticket = ticket});
}

// Each piece but the last is answered. The bound on open orders then also bounds what waits at the
// target.
void Origin::access_in_pieces(int target, const Access& access) {
  const auto& [action, in_window, operand, result, ticket] = access;
  const std::size_t unit_bytes = action.element.bytes;
  Cursor cursor(in_window.type->layout, in_window.count, in_window.type->extent);
  Stream operands(operand);
  Stream results(result);
  Staging staging;
  std::vector<Run> runs;
  std::vector<Run> operand_runs;
  for (std::uint64_t left = bytes_touched_by(access); left > 0; runs.clear()) {
    const std::uint64_t bytes =
        cursor.take(std::min(left, piece_bytes_max / unit_bytes * unit_bytes), runs, piece_runs_max,
                    unit_bytes);
    left -= bytes;
    const Piece piece{runs, operands.next(bytes, staging.operand, operand_runs),
                      results.next(bytes, staging.result, staging.result_runs)};
    pack(operand.address, operand_runs, staging.operand);
    staging.result_origin = result.address;
    access_piece(target, action, piece, {left > 0, &staging, ticket});
  }
}

void Origin::access_piece(int target, const Action& action, const Piece& piece,
                          const OrderOptions& options) {
  const auto carry_out = [&](const Region& region) {
    region.access(action, piece, own_job_rank_);
    return true;
  };
  if (visit_in_sequence(target, carry_out)) {
    if (const Staging* const staging = options.staging)
      unpack(staging->result, staging->result_origin, staging->result_runs);
    return;
  }
  give_order(target, action, piece, options);
}

void Origin::give_order(int target, const Action& action, const Piece& piece,
                        const OrderOptions& options) {
  orders_.give(target, action, piece, options);
  if (target == own_rank_) return flush(target, true);  // no credit bounds these orders
  if (orders_.count_to(target) % orders_between_tries_to_draw_level == 0) try_to_draw_level(target);
}

// A program that does not flush would otherwise give orders for ever, once it has begun to. The
// wait is short, since the target may not be in MPI.
void Origin::try_to_draw_level(int target) {
  if (!is_within_reach(target)) return;
  orders_.ask_for_confirmation(target);
  const Instant until = Clock::now() + timeouts::direct_access_wait;
  while (!orders_.is_level(target) && Clock::now() < until) make_progress(Poll::never_sleeps);
}

void Origin::signal(int target, Action::Kind kind, std::uint32_t number) {
  orders_.give(target, {.kind = kind, .argument = number});
}

// A rank that does not get the lock soon joins the owner's queue, where it can sleep and is not
// passed over.
void Origin::lock(int target, bool exclusive) {
  while (!try_lock_directly(target, exclusive, timeouts::direct_access_wait)) {
    Answer answer = Answer::no;
    ask_for_lock(target, exclusive, answer);
    progress_until([&] { return orders_.is_level(target); });
    if (answer == Answer::yes) return;
    progress_for(timeouts::lock_retry);
  }
}

bool Origin::try_lock_directly(int target, bool exclusive, Duration patience) {
  bool may_retry = false;
  const auto try_lock = [&](const Region& region) {
    const std::scoped_lock guard(region.header->mutex);
    may_retry = !region.header->locks.has_queue;
    return may_retry && region.header->locks.try_lock(exclusive);
  };
  for (Instant until = never; !visit_in_sequence(target, try_lock);) {
    if (may_retry) until = std::min(until, Clock::now() + patience);
    if (!std::exchange(may_retry, false) || Clock::now() >= until) return false;
    make_progress(Poll::never_sleeps);
  }
  return true;
}

void Origin::ask_for_lock(int target, bool exclusive, Answer& answer) {
  const auto kind = exclusive ? Action::Kind::lock_exclusive : Action::Kind::lock_shared;
  orders_.give(target, {.kind = kind}, {.result = bytes_of(answer)}, {.asks_for_lock = true});
}

// Most often no lock is busy, and one try for all suffices. Otherwise this rank waits for them in
// the order of the ranks, as most writers do. For those that do not, it gives all back if one lock
// takes long, with more patience each time.
void Origin::lock_every_target() {
  const Instant began = Clock::now();
  std::vector<Answer> answers(size(), Answer::no);
  try_shared_locks(0, answers, began);
  int next = static_cast<int>(std::ranges::find(answers, Answer::no) - answers.begin());
  give_back_locks(next, answers);
  while (next < size()) {
    const Instant now = Clock::now();
    const Duration patience = std::max(timeouts::lock_all_hold_min, (now - began) / 4);
    try_shared_locks(next, {&answers[next], 1}, next == 0 ? never : now + patience);
    next = answers[next] == Answer::yes ? next + 1 : 0;
    if (next == 0) give_back_locks(0, answers);
  }
}

// Of the targets from `first` on. No request is open afterwards.
void Origin::try_shared_locks(int first, std::span<Answer> answers, Instant until) {
  const int end = first + static_cast<int>(answers.size());
  for (;; progress_for(timeouts::lock_retry)) {
    for (int target = first; target < end; ++target) {
      Answer& answer = answers[target - first];
      if (answer == Answer::no && try_lock_directly(target, false, {})) answer = Answer::yes;
      if (answer == Answer::no) ask_for_lock(target, false, answer);
    }
    progress_until([&] { return orders_.all_are_level() || Clock::now() > until; });
    for (int target = first; target < end; ++target) {
      if (!orders_.is_level(target))
        orders_.give(target, {.kind = Action::Kind::withdraw}, {}, {.wants_reply = true});
    }
    progress_until([&] { return orders_.all_are_level(); });
    if (std::ranges::count(answers, Answer::no) == 0 || Clock::now() > until) return;
  }
}

void Origin::give_back_locks(int first, std::vector<Answer>& answers) {
  for (int target = first; target < size(); ++target) {
    if (std::exchange(answers[target], Answer::no) == Answer::yes) begin_unlock(target);
  }
  flush_all(false);
}

bool Origin::ask_register(Action::Kind kind) {
  constexpr Run no_memory{0, 0};
  Answer answer = Answer::no;
  access_piece(0, {.kind = kind}, {.runs = {&no_memory, 1}, .result = bytes_of(answer)});
  flush(0, false);
  return answer == Answer::yes;
}

void Origin::begin_unlock(int target) {
  const auto try_unlock = [](const Region& region) {
    const std::scoped_lock guard(region.header->mutex);
    LockState& locks = region.header->locks;
    if (locks.has_queue && locks.holders == 1) return false;
    --locks.holders;
    return true;
  };
  if (!visit_in_sequence(target, try_unlock))
    orders_.give(target, {.kind = Action::Kind::unlock}, {}, {.wants_reply = true});
}

void Origin::flush(int target, bool remote) {
  if (orders_.is_level(target)) return;
  if (remote) orders_.ask_for_confirmation(target);
  orders_.await_orders(target, target);
}

void Origin::flush_all(bool remote) {
  if (orders_.all_are_level()) return;
  if (remote) orders_.ask_all_for_confirmation();
  orders_.await_orders(0, size() - 1);
}

}  // namespace ferry::rank::window
