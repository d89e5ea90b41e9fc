#include "rank/mpi/collective_calls/communicator.h"

#include <atomic>

#include "protocol/report.h"
#include "rank/endpoint.h"
#include "rank/mpi/collective_calls/settings.h"
#include "rank/mpi/one_sided/communicators.h"
#include "rank/mpi/one_sided/requests.h"

namespace ferry::rank::mpi::collective_calls {
namespace {

namespace note = collectives::note;
using collectives::Seat;

// No MPI library buffers a longer message, so no program counts on such a call not waiting.
constexpr std::size_t buffered_bytes_max = 256 * kibibyte;

std::uint64_t work_of(std::size_t bytes) {
  return 1 + bytes / buffered_bytes_max * 8;
}

// The request is never freed, since a program's destructors can call collectives within
// MPI_Finalize.
void make_progress(window::Poll poll) {
  static const Handle idle_request = library.is_open_mpi ? 0 : one_sided::start_plain_request();
  one_sided::poll_library(poll, idle_request);
}

constinit std::atomic<bool> owes_poll = false;

constinit std::atomic<std::size_t> rosters_held = 0;

struct Proposal {
  std::uint64_t roster_id = 0;  // 0 if the rank wants the library's collectives
  NodeId first_node = 0;
  std::uint32_t has_room = 0;  // for another communicator's board
};

Proposal propose() {
  static constinit std::atomic<std::uint64_t> made = 0;
  const Endpoint& endpoint = Endpoint::instance();
  return {is_left_to_library() ? 0 : ++made * endpoint.size() + endpoint.rank(),
          endpoint.first_node(), rosters_held < collectives::rosters_max ? 1U : 0U};
}

Roster roster_at_launch(std::span<const Proposal> proposals, int rank) {
  std::vector<Seat> seats;
  for (const Proposal& proposal : proposals) seats.push_back({.board = proposal.first_node + 1});
  return {proposals.front().roster_id, std::move(seats), rank};
}

}  // namespace

void poll_if_owed() {
  if (owes_poll.load(std::memory_order_relaxed) && owes_poll.exchange(false))
    make_progress(window::Poll::never_sleeps);
}

Communicator::Communicator(Handle own_handle)
    : handle(own_handle), size(one_sided::size_of(handle)), rank(one_sided::rank_in(handle)) {}

const Roster* Communicator::begin_call_of_all(std::size_t bytes, std::size_t librarys_messages) {
  work_ += work_of(bytes) + (roster_ && !is_out_of_date_ ? 0 : librarys_messages);
  if (work_ >= next_review_) [[unlikely]]
    review_roster();
  return roster();
}

const Roster* Communicator::begin_rooted_call() {
  ++work_;
  return roster();
}

void Communicator::end_broadcast(std::size_t roots_bytes) {
  if (roots_bytes > buffered_bytes_max) begin_call_of_all(roots_bytes);
}

void Communicator::review_roster() {
  if (roster_ && !is_out_of_date_) run({});
  if (!roster_ || is_out_of_date_) renew_roster();
}

template <class Value>
std::vector<Value> Communicator::gather(const Value& own) {
  std::vector<Value> all(size, own);
  const Call call{.kind = Call::Kind::allgather,
                  .roster = roster(),
                  .out = {reinterpret_cast<std::byte*>(all.data()), sizeof own, size}};
  if (!roster_ || !is_worthwhile(call)) return one_sided::gather_from_all(own, handle);
  run(call);
  return all;
}

// A rank gets no seat while it is being moved. It then takes part by messages, and there are
// further tries.
void Communicator::renew_roster() {
  const std::vector<Proposal> proposals = gather(propose());
  Roster first = roster_at_launch(proposals, rank);
  if (first.team_count() == size || std::ranges::count(proposals, 0, &Proposal::roster_id) > 0) {
    next_review_ = UINT64_MAX;
    return drop_roster();
  }
  if (!roster_ && std::ranges::count(proposals, 0, &Proposal::has_room) > 0)
    return put_off_review();
  Seat seat = Endpoint::instance().take_seat(first.id, size);
  seat.rank = Endpoint::instance().rank();
  Roster renewed(first.id, gather(seat), rank);
  drop_roster();
  ++rosters_held;
  first_roster_.emplace(std::move(first));
  roster_.emplace(std::move(renewed));
  run({});
  if (std::ranges::count(roster_->seats, 0, &Seat::board) > 0) return put_off_review();
  work_between_tries_ = work_between_reviews;
}

void Communicator::put_off_review() {
  constexpr std::uint64_t work_between_tries_max = 1 << 16;
  work_between_tries_ = std::min(4 * work_between_tries_, work_between_tries_max);
  next_review_ = work_ + work_between_tries_;
}

void Communicator::drop_roster() {
  if (!roster_) return;
  Endpoint::instance().forget_roster(roster_->id);
  --rosters_held;
  roster_.reset();
  first_roster_.reset();
  is_out_of_date_ = false;
}

bool Communicator::takes(Call call) const {
  call.roster = &*first_roster_;
  return is_worthwhile(call);
}

// The program's other messages make progress while it waits, and now and then even if it never
// does.
Outcome Communicator::run(Call call) {
  constexpr std::uint64_t calls_between_polls = 64;
  call.roster = roster();
  if (is_left_to_library()) call.notes |= note::out_of_date | note::for_library;
  Endpoint& endpoint = Endpoint::instance();
  std::optional<Outcome> outcome;
  while (!(outcome = endpoint.advance(call))) make_progress(window::Poll::may_sleep);
  if (outcome->is_mismatched) [[unlikely]]
    stop_for_mismatch();
  owes_poll.store(true, std::memory_order_relaxed);
  if (++calls_ % calls_between_polls == 0) make_progress(window::Poll::never_sleeps);
  if (outcome->has_notes_of_all && !is_out_of_date_) {
    is_out_of_date_ = (outcome->notes & note::out_of_date) != 0;
    next_review_ = work_ + work_between_reviews;
  }
  return *outcome;
}

// No error handler may return from this, since the other ranks would wait for ever.
void Communicator::stop_for_mismatch() {
  Endpoint::instance().abort_job(protocol::exit_stopped_by_ferry,
                                 "the ranks of a collective disagree on its kind, its root or the "
                                 "lengths of its blocks, which MPI forbids; "
                                 "correct the program, or set FERRY_LIBRARY_COLLECTIVES=1 to leave "
                                 "collectives to the MPI library");
}

bool Communicator::do_all_agree(bool agrees) {
  return (run({.notes = agrees ? 0 : note::for_library}).notes & note::for_library) == 0;
}

}  // namespace ferry::rank::mpi::collective_calls
