#include "agent/moves/destination/arriving_rank.h"

#include <csignal>

#include "agent/hold_point.h"
#include "agent/home/store_notes.h"
#include "agent/memory/memory.h"
#include "agent/moves/retry_policy.h"
#include "base/refusal.h"
#include "base/timeouts/moves.h"
#include "image/borrow.h"

namespace ferry::agent {

using Step = Destination::Step;
using State = ArrivalWork::State;

ArrivingRank::ArrivingRank(const ArrivalContext& transfer, Rank rank) : work_(transfer, rank) {
  node_.link_broker.hold(rank);
}

void ArrivingRank::attempt(std::function<Result<>(State&)> work, net::Task done) {
  work_.worker.run([work = std::move(work), state = work_.state] { return work(*state); },
                   [this, done = std::move(done)](const Result<>& result) {
                     if (!is_discarded_) result ? done() : refuse(result.error());
                   });
}

void ArrivingRank::refuse(const Error& error) {
  failure_kind_ = error.kind;
  move::Failure failure{work_.transfer.name_here(error.message)};
  failure.has_lost_stream = meter_->first_break == Meter::Break::stream_error;
  // A path that has broken or damaged a stream is no better on the next attempt.
  if (!failure.has_lost_stream)
    failure.retry_policy = retry_policy_for(error, FailedIn::destination);
  drop(failure);
}

void ArrivingRank::drop(const move::Failure& failure) {
  work_.transfer.feed([rank = work_.rank, failure](Destination& destination, Instant now) {
    destination.drop(rank, failure, now);
  });
}

// A copy that is being removed may take the room that this one needs.
bool ArrivingRank::must_wait_for_discards() {
  const AbandonedWork& earlier = node_.abandoned_arrival;
  const bool is_hung = !earlier.state.has_ended();
  if (!is_hung && !node_.is_discarding()) return false;
  if (is_hung && Clock::now() >= earlier.awaited_until) return refuse(earlier.error), true;
  if (!std::exchange(has_waited_for_discard_, true))
    log_info("{}: waits until an aborted move's files are removed", work_.subject);
  timer_.after(timeouts::discard_poll_interval, [this] { get_ready(); });
  return true;
}

void ArrivingRank::get_ready() {
  if (must_wait_for_discards()) return;
  auto place = node_.ranks.make_host_resources(work_.rank);
  if (!place) return refuse(place.error());
  image::HostResources& resources = work_.state->host_resources = std::move(place->first);
  resources.free_memory = node_.memory.gauge();
  resources.local_scope = node_.local_scope(work_.rank);
  resources.local_scope.on_store_event = home::recorder_for(node_.context.store_log);
  if (node_.awaits_return_of(work_.rank))
    resources.left_view = node_.partings.left_view_of(work_.rank);
  work_.host_ends = std::move(place->second);
  const protocol::transfer::Needs& needs = work_.transfer.machine.needs(work_.rank);
  attempt(
      [manifest = image::Manifest{needs.memory.bytes, needs.requirements,
                                  Instant(needs.inspected_at)}](State& state) -> Result<> {
        state.restorer =
            FERRY_TRY(image::Restorer::prepare(manifest, std::move(state.host_resources)));
        return {};
      },
      [this] {
        if (auto pidfd = image::open_pidfd(work_.state->restorer->pid()))
          restore_target_ = std::move(*pidfd);
        work_.report(Step::get_ready);
      });
}

void ArrivingRank::receive(const std::shared_ptr<StreamPool>& pool, std::uint64_t room_for_files) {
  log_info("{}: prepared; receiving its state", work_.subject);
  pool_ = pool;
  for (auto& stream : pool->stand_ins(work_.rank))
    work_.state->streams.push_back(metered(std::move(stream), meter_, node_.throttle));
  attempt(
      [pool, rank = work_.rank, timing = node_.timing,
       room = work_.finding.needs_local_files ? room_for_files : 0](State& state) -> Result<> {
        FERRY_TRY(state.restorer->receive(state.streams, room));
        state.used_bytes = private_memory_bytes(state.restorer->pid());
        state.agent_state = FERRY_TRY(read_encoded<AgentRankState>(*state.streams.front()));
        FERRY_TRY(read_spools(*state.streams.front(), state.output));
        FERRY_TRY(pool->give_back(rank));
        state.lock_news.written_by_other_ranks = state.agent_state.written_by_other_ranks;
        state.lock_news.source_patience = timing.lock_sharing();
        state.lock_news.reader_patience = timing.lock_reader();
        return state.restorer->block_lock_calls(fence::inodes_of(state.agent_state.fences, rank));
      },
      [this] {
        const move::Peak& peak = work_.state->agent_state.peak_memory;
        if (const auto refusal = work_.transfer.bookings.raise_doubt(work_.rank, peak))
          return drop(*refusal);
        const Result<> unpacked = node_.output.unpack(work_.rank, work_.state->agent_state.output,
                                                      std::move(work_.state->output));
        if (!unpacked) return refuse(unpacked.error());
        is_unpacked_ = true;
        work_.transfer.bookings.settle(work_.rank, work_.state->used_bytes);
        log_info("{}: the process is rebuilt", work_.subject);
        work_.finding.warning = work_.state->restorer->warning();
        work_.report_finding();
        work_.report(Step::receive);
      });
}

void ArrivingRank::publish() {
  attempt([](State& state) { return state.restorer->publish(); },
          [this] {
            work_.transfer.feed(
                [rank = work_.rank, needs = work_.state->restorer->needs_source_locks()](
                    Destination& destination, Instant now) {
                  destination.on_published(rank, needs, now);
                });
          });
}

void ArrivingRank::check() {
  attempt(
      [](State& state) {
        return state.restorer->is_whole() ? Result<>() : fail("the rank's new process was killed");
      },
      [this] { work_.report(Step::check); });
}

void ArrivingRank::on_resumed(const protocol::Resumed& resumed) {
  if (release_) release_->on_resumed(resumed);
}

void ArrivingRank::keep_files() {
  work_.worker.run([state = work_.state] {
    if (state->restorer) state->restorer->keep_files();
  });
}

void ArrivingRank::discard() {
  const Rank rank = work_.rank;
  is_discarded_ = true;
  work_.transfer.bookings.release(rank);
  node_.link_broker.release(rank);
  if (is_unpacked_) node_.output.forget(rank);
  timer_.cancel();
  if (pool_) {
    pool_->exclude(rank);
    timer_.after(timeouts::hang_up_delay, [this, rank] { pool_->cancel(rank); });
  }
  work_.worker.run([state = work_.state, discarding = node_.begin_discard()] {
    HoldPoint::block("abort.discard");
    state->restorer.reset();
  });
  work_.worker.run([] { return Result<>(); }, [this](const Result<>&) { work_.host_ends = {}; });
  work_.worker.set_time_limit(timeouts::failed_move_work);
  if (work_.worker.hang()) abandon_work(*work_.worker.hang());
}

// The new process must not keep its memory, which is no longer booked, or its locks.
void ArrivingRank::abandon_work(const Error& hang) {
  syscall(SYS_pidfd_send_signal, restore_target_.get(), SIGKILL, nullptr, 0);
  const bool was_early = failure_kind_ != ErrorKind::hang;
  node_.abandoned_arrival = {node_.watch_discard(), hang,
                             was_early ? node_.discard_deadline : Clock::now()};
}

}  // namespace ferry::agent
