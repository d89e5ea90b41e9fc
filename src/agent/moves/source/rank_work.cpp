#include "agent/moves/source/rank_work.h"

#include "agent/moves/rank_profile.h"
#include "agent/moves/retry_policy.h"
#include "base/refusal.h"
#include "base/timeouts/moves.h"

namespace ferry::agent {

RankWork::RankWork(const TransferContext& context, Rank leaving)
    : transfer(context),
      rank(leaving),
      log(fmt::format("rank {} to {}", leaving, context.node.name_of(context.destination()))),
      worker(context.node.context.loop),
      explanation_timer_(context.node.context.loop) {
  state->process = transfer.node.ranks.process(rank);
}

// The end of the state may kill a process, and wait for it.
RankWork::~RankWork() {
  state->precopy.cut_short = true;
  state->may_release_locks.release();
  worker.run([last = std::move(state)] {});
}

void RankWork::attach(const std::shared_ptr<StreamPool>& pool, PoolShape in_use, bool takes_turns,
                      OnBrokenStream on_broken_stream) {
  // A rank's streams are spread over all CPUs, and the next rank's lie one CPU further.
  const std::size_t stride = std::max<std::size_t>(usable_cpu_count() / pool->width(), 1);
  meter->cpu_count = std::min<std::size_t>(usable_cpu_count(), pool->width());
  for (auto& stream : pool->stand_ins(rank)) {
    const std::size_t place = (rank + stride * state->lane.size()) % usable_cpu_count();
    state->lane.push_back(metered(std::move(stream), meter, transfer.node.throttle, place));
  }
  state->streams = std::span(state->lane).first(in_use.width);
  state->streams_in_use = in_use.lanes * in_use.width;
  state->give_lane_back = [pool, own = rank, own_meter = meter] {
    Result<> given = pool->give_back(own);
    if (!given) own_meter->note_break(Meter::Break::stream_error);
    return given;
  };
  state->takes_turns = takes_turns;
  on_broken_stream_ = std::move(on_broken_stream);
}

void RankWork::run(Task work, net::Task done, void (RankWork::*on_error)(const Error&)) {
  worker.run([work = std::move(work), own = state] { return work(*own); },
             [this, done = std::move(done), on_error](const Result<>& result) {
               const bool goes = transfer.machine.goes(rank);
               if (result) return goes ? done() : void();
               // The work of a rank that stays is given up early, which shows no obstacle.
               if (!goes && failed_as(result, ErrorKind::hang)) return;
               if (meter->first_break == Meter::Break::move_ended) return;
               if (meter->first_break == Meter::Break::stream_error)
                 return await_explanation(result.error());
               (this->*on_error)(result.error());
             });
}

void RankWork::refuse(const Error& obstacle) {
  if (has_exited()) return drop_for_exit();
  failure_kind_ = obstacle.kind;
  const auto place = began_with_mpi_ ? FailedIn::inspection : FailedIn::inspection_without_mpi;
  transfer.drop(rank, {obstacle.message, retry_policy_for(obstacle, place)});
}

void RankWork::fail_copy(const Error& error) {
  if (has_exited()) return drop_for_exit();
  failure_kind_ = error.kind;
  transfer.drop(rank, {"the copy failed at the source: " + error.message,
                       retry_policy_for(error, FailedIn::copy)});
}

// Waits a moment before the drop. A destination that has failed breaks the streams first, and sends
// its reason afterwards. If it has died instead, the heartbeat shows that at once.
void RankWork::await_explanation(const Error& error) {
  on_broken_stream_(error);
  explanation_timer_.after(timeouts::copy_failure_reason, [this, error] {
    if (!transfer.machine.goes(rank)) return;
    transfer.drop(rank, {"the copy failed: " + error.message,
                         retry_policy_for(error, FailedIn::stream), true});
  });
}

void RankWork::drop_for_exit() const {
  transfer.drop(rank, {"the rank exited", move::RetryPolicy::rank_exited});
}

bool RankWork::check_unchanged() {
  if (!transfer.node.hosts(rank)) return drop_for_exit(), false;
  if (has_mpi() == began_with_mpi_) return true;
  refuse({.message = began_with_mpi_ ? "its MPI program has ended" : "its MPI program has started",
          .transient = true});
  return false;
}

bool RankWork::has_mpi() const {
  const auto report = transfer.node.ranks.find(rank);
  return report && has_mpi_process(report->stage);
}

// Any step fails when the process ends, often before its keeper has reported that.
bool RankWork::has_exited() const {
  const auto process = transfer.node.ranks.process(rank);
  return !process || process->is_ending();
}

}  // namespace ferry::agent
