#include "agent/moves/destination/rank_release.h"

#include "agent/home/store_notes.h"
#include "base/timeouts/image.h"
#include "base/timeouts/moves.h"

namespace ferry::agent {

RankRelease::RankRelease(ArrivalWork& work)
    : work_(work), node_(work.transfer.node), timer_(node_.context.loop) {
  log_info("{}: committed", work_.subject);
  node_.link_broker.expect_greetings(work_.rank);
  work_.worker.set_time_limit(Duration::max());  // the rank has no other place any more
  if (work_.state->restorer->needs_source_locks()) {
    work_.worker.run(
        [state = work_.state] { return state->restorer->share_locks(state->lock_news); },
        [this](const Result<>&) { announce_shared_locks(); });
  }
  work_.worker.run(
      [state = work_.state]() -> Result<std::string> {
        state->process = FERRY_TRY(state->restorer->release(state->lock_news));
        return std::exchange(state->restorer, nullptr)->warning();
      },
      [this](const Result<std::string>& warning) {
        if (!warning) return fail_release(warning.error());
        work_.finding.warning = *warning;
        adopt();
      });
}

// The word is repeated until the source answers, since a source that misses it keeps its locks.
void RankRelease::announce_shared_locks() {
  if (work_.state->lock_news.source_unlocked || is_adopted_) return;
  ++control_messages_;
  const move::Destination::Plan& plan = work_.transfer.machine.plan();
  node_.context.mesh.send(plan.source, net::Topic::fence,
                          fence::Message(fence::Shared{plan.id, work_.rank}));
  timer_.after(timeouts::shared_lock_handover, [this] { announce_shared_locks(); });
}

void RankRelease::fail_release(const Error& error) {
  node_.link_broker.end_greetings(work_.rank);
  const bool may_have_run = !work_.state->restorer || work_.state->restorer->may_have_run();
  work_.transfer.feed([rank = work_.rank, why = work_.transfer.name_here(error.message),
                       may_have_run](Destination& destination, Instant now) {
    destination.on_release_failed(rank, why, may_have_run, now);
  });
}

void RankRelease::adopt() {
  work_.transfer.feed([](Destination& destination, Instant now) { destination.on_released(now); });
  const Rank rank = work_.rank;
  ArrivalWork::State& state = *work_.state;
  const AgentRankState& own = state.agent_state;
  const protocol::RankReport report{.rank = rank,
                                    .epoch = work_.transfer.machine.roster().member(rank).epoch + 1,
                                    .pid = state.process->pid(),
                                    .stage = own.stage,
                                    .program = own.program};
  is_adopted_ = true;
  log_info("{}: runs here as pid {}, in epoch {}", work_.subject, report.pid, report.epoch);
  if (const StorePtr store = state.process->store())
    home::note_commit(*node_.context.store_log, *store, {rank, report.epoch});
  node_.adopt_store(rank, state.process->store());
  work_.transfer.bookings.release(rank);
  std::vector<int> missed_signals = own.signals_unsent;
  std::ranges::copy(node_.tree.catch_up(own.signals_seen), std::back_inserter(missed_signals));
  auto parted_copy = state.process->take_parted_copy();
  node_.ranks.adopt(report, std::move(state.process), std::move(work_.host_ends));
  node_.partings.on_arrived(rank, work_.transfer.machine.plan().source, std::move(parted_copy));
  node_.memory.adopt(rank, own.peak_memory);
  node_.fences.adopt(rank, own.fences);
  const bool has_mpi = has_mpi_process(report.stage);
  if (has_mpi) node_.resume(rank);
  control_messages_ += node_.link_broker.arrived(rank, own.peers);
  node_.ranks.release_signals(rank, missed_signals);
  node_.ranks.step_signals().on_arrival(rank, own.step_signals_seen);
  control_messages_ += node_.messages_to_root();  // the report of its arrival
  timer_.after(has_mpi ? timeouts::rank_resume : 0s, [this] { confirm(); });
}

void RankRelease::on_resumed(const protocol::Resumed& resumed) {
  if (!is_adopted_ || is_confirmed_) return;
  control_messages_ += 2 * resumed.channels_greeted;  // a hello and a welcome each
  confirm();
}

void RankRelease::confirm() {
  is_confirmed_ = true;
  timer_.cancel();
  node_.link_broker.end_greetings(work_.rank);
  work_.report_finding();
  work_.transfer.feed(
      [rank = work_.rank, count = control_messages_](Destination& destination, Instant now) {
        destination.on_running(rank, count, now);
      });
}

}  // namespace ferry::agent
