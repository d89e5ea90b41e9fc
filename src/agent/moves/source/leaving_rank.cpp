#include "agent/moves/source/leaving_rank.h"

#include "agent/moves/source/outgoing_transfer.h"
#include "base/timeouts/chase.h"
#include "base/timeouts/moves.h"
#include "image/numa/slices.h"

namespace ferry::agent {

using Step = Source::Step;
using State = RankWork::State;

net::Task LeavingRank::report(Step step) const {
  return [this, work = Source::Work{step, work_.rank}] {
    work_.transfer.feed([work](Source& source, Instant now) { source.on_done(work, now); });
  };
}

void LeavingRank::inspect(const NeighbourSurvey::View& survey,
                          const std::shared_ptr<image::LocalFiles>& files, CopyMemory& memory) {
  if (!work_.state->process) return work_.drop_for_exit();
  if (const AbandonedWork& earlier = node_.abandoned_departures[work_.rank];
      !earlier.state.has_ended()) {
    // The file system may just have returned, so the work gets as long to end as a thaw does.
    const Instant soonest = work_.log.began() + timeouts::thaw_of_abandoned_rank;
    if (Clock::now() >= std::max(earlier.awaited_until, soonest))
      return work_.refuse(earlier.error);
    return earlier_work_timer_.after(timeouts::abandoned_work_poll_interval,
                                     [=, this, &memory] { inspect(survey, files, memory); });
  }
  memory.measure([=, this, &memory, alive = lifetime_.watch()] {
    if (alive.has_ended() || !work_.transfer.machine.goes(work_.rank)) return;
    const Result<> reserved = memory.reserve_for_inspection();
    reserved ? begin_inspection(survey, files, memory) : wait_for_turn(reserved.error());
  });
}

void LeavingRank::wait_for_turn(const Error& shortage) {
  work_.transfer.drop(work_.rank, {shortage.message, move::RetryPolicy::wait_for_turn});
}

void LeavingRank::begin_inspection(const NeighbourSurvey::View& survey,
                                   const std::shared_ptr<image::LocalFiles>& files,
                                   CopyMemory& memory) {
  checkpointer_ = work_.state->checkpointer = std::make_shared<image::Checkpointer>(
      *work_.state->process, work_.transfer.accepted, node_.memory.gauge(), files);
  work_.state->checkpointer->leave_with(work_.transfer.group_memory);
  replay_.keep_on_home_cpu(true);
  replay_.read_counters();
  const auto manifest = std::make_shared<image::Manifest>();
  work_.look(
      [survey, manifest, peak = node_.memory.peak_of(work_.rank),
       dry_run = work_.transfer.machine.plan().dry_run](State& state) -> Result<> {
        state.checkpointer->set_survey(survey.host);
        *manifest = FERRY_TRY(state.checkpointer->inspect(dry_run));
        state.shared_files = state.checkpointer->shared_files(*survey.writers);
        if (dry_run) FERRY_TRY(state.checkpointer->try_capture());
        if (peak) peak->read(state.checkpointer->children_marks_bytes());
        return {};
      },
      [this, manifest, &memory] { report_inspection(std::move(*manifest), memory); });
}

void LeavingRank::report_inspection(image::Manifest manifest, CopyMemory& memory) {
  const Rank rank = work_.rank;
  memory_bytes_ = manifest.memory_bytes;
  log_info("{}: inspected; it needs {} MiB", work_.log.subject(), memory_bytes_ / mebibyte);
  const Result<move::MemoryNeeds> reserved = memory.reserve_for(rank, memory_bytes_);
  if (!reserved) return wait_for_turn(reserved.error());
  protocol::transfer::Needs needs{rank, *reserved, std::move(manifest.requirements),
                                  manifest.made_at.time_since_epoch()};
  needs.memory.bytes -= manifest.bytes_for_disk;
  needs.memory.shared_bytes = std::min(needs.memory.shared_bytes, needs.memory.bytes);
  needs.memory.bytes += node_.output.memory_to_unpack(rank);
  work_.transfer.feed(
      [needs = std::move(needs)](Source& source, Instant now) { source.on_inspected(needs, now); });
}

void LeavingRank::precopy(bool shares_cpus, const SpareCpus& spare_cpus) {
  work_.meter->yielding = true;
  work_.meter->shares_cpus = shares_cpus;
  precopy_began_ = Clock::now();
  using Tracking = image::Checkpointer::Tracking;
  const Tracking tracking = node_.memory.is_polled() ? Tracking::inexact : Tracking::if_possible;
  work_.send(
      [tracking, spare_cpus](State& state) -> Result<> {
        const image::OnCpus placed(spare_cpus.valid() ? spare_cpus.get() : std::vector<int>());
        const image::PinnedThread pinned(state.streams.front()->cpu_place());
        FERRY_TRY(state.checkpointer->send_ahead(state.streams, state.precopy, tracking));
        return state.end_turn();
      },
      [this] {
        work_.meter->yielding = work_.meter->shares_cpus = false;
        log_info("{}: pre-copy has sent its pages; waiting for the common freeze",
                 work_.log.subject());
        replay_.read_counters(report(Step::precopy));
      });
}

// The chase goes on until the flush, unless other ranks wait for its lane.
void LeavingRank::chase(bool shares_cpus, const SpareCpus& spare_cpus) {
  work_.meter->yielding = true;
  work_.meter->shares_cpus = shares_cpus;
  work_.meter->chases = true;
  work_.state->precopy.chases_until_cut_short = !work_.state->takes_turns;
  precopy_began_ = Clock::now();
  is_catching_up_ = true;
  chase_timer_.every(timeouts::chase_poll_interval, [this] {
    if (work_.state->precopy.has_caught_up) on_caught_up();
  });
  work_.send(
      [spare_cpus,
       ranks = work_.transfer.machine.roster().going_ranks().size()](State& state) -> Result<> {
        const std::vector<int> cpus = spare_cpus.valid() ? spare_cpus.get() : std::vector<int>();
        const image::OnCpus placed(cpus);
        const image::PinnedThread pinned(state.streams.front()->cpu_place());
        const std::size_t wanted = cpus.empty() ? SIZE_MAX : (cpus.size() + ranks - 1) / ranks;
        const image::Streams streams = ranks == 1 ? state.lane : state.streams;
        FERRY_TRY(state.checkpointer->chase(streams.first(std::min(wanted, streams.size())),
                                            state.precopy));
        return state.end_turn();
      },
      [this] {
        work_.meter->yielding = work_.meter->shares_cpus = false;
        on_caught_up();
      });
}

void LeavingRank::on_caught_up() {
  chase_timer_.cancel();
  if (!std::exchange(is_catching_up_, false)) return;
  const image::PrecopyProgress& progress = work_.state->precopy;
  log_info("{}: its chase has sent {} MiB at {:.0f} MB/s and leaves {} MiB; it writes {:.0f} MB/s",
           work_.log.subject(), work_.meter->bytes / mebibyte, progress.sent_bytes_per_second / 1e6,
           progress.unsent_bytes / mebibyte, progress.written_bytes_per_second / 1e6);
  report(Step::precopy)();
}

void LeavingRank::cut_precopy_short() {
  work_.state->precopy.cut_short = true;
  work_.meter->yielding = false;
}

void LeavingRank::flush() {
  cut_precopy_short();
  work_.log.begin_freeze();
  hold_.emplace(node_, work_.rank);
  // Without an MPI process there is no link. One that starts now reads the Flush, and ends the
  // move.
  if (work_.began_with_mpi()) return;
  work_.transfer.feed(
      [rank = work_.rank](Source& source, Instant now) { source.on_flushed(rank, 0, 0, now); });
}

void LeavingRank::stop(Step step) {
  work_.look([](State& state) { return state.checkpointer->stop(); }, report(step));
}

void LeavingRank::capture(const NeighbourSurvey::View& survey) {
  work_.look(
      [survey, peak = node_.memory.peak_of(work_.rank)](State& state) -> Result<> {
        state.checkpointer->set_survey(survey.host);
        FERRY_TRY(state.checkpointer->freeze());
        if (peak) peak->read(state.checkpointer->children_marks_bytes());
        state.shared_files = state.checkpointer->shared_files(*survey.writers);
        return {};
      },
      [this] {
        if (!work_.began_with_mpi()) node_.ranks.hear_all(work_.rank);
        if (!work_.check_unchanged()) return;
        hold_->pack(work_.transfer.destination());
        report(Step::capture)();
      });
}

void LeavingRank::send(const NeighbourSurvey::View& survey) {
  const auto lacks_twin = [](const LeavingRank& leaving) {
    return leaving.replay().progress().stage != move::TwinProgress::Stage::running;
  };
  std::size_t senders = 0;
  for (const auto& [rank, transfer] : node_.leaving)
    senders += !lacks_twin(*this) || lacks_twin(transfer->ranks().at(rank)) ? 1 : 0;
  work_.send(
      [survey, senders = std::max<std::size_t>(senders, 1)](State& state) -> Result<> {
        state.checkpointer->set_survey(survey.host);
        FERRY_TRY(state.checkpointer->send(state.streams_as_one_of(senders)));
        return state.end_turn();
      },
      [this] {
        log_info("{}: the state is sent", work_.log.subject());
        report(Step::send)();
      });
}

// The destination cannot report Ready without the agent's state.
void LeavingRank::seal(std::vector<std::string> written_by_other_ranks) {
  work_.send(
      [own = hold_->seal(std::move(written_by_other_ranks)),
       output = hold_->take_output()](State& state) -> Result<> {
        FERRY_TRY(write_encoded(*state.streams.front(), own));
        FERRY_TRY(write_spools(*state.streams.front(), output));
        return state.give_lane_back();
      },
      report(Step::seal));
}

void LeavingRank::resume() {
  log_progress();
  earlier_work_timer_.cancel();
  chase_timer_.cancel();
  cut_precopy_short();
  thaw_.emplace(work_, checkpointer_, [this] {
    if (hold_) hold_->let_run_here();
    report(Step::resume)();
    log_progress();
    node_.on_change();
  });
  replay_.keep_on_home_cpu(false);
}

void LeavingRank::retire(const StorePtr& left_store) {
  const Epoch epoch = work_.transfer.machine.roster().member(work_.rank).epoch + 1;
  hold_->hand_over({work_.transfer.destination(), epoch},
                   work_.transfer.machine.move().destination_agent());
  retirement_.emplace(work_, *hold_, left_store);
}

void LeavingRank::on_receipt(const move::SignalReceipt& receipt) {
  if (retirement_) retirement_->on_receipt(receipt);
}

void LeavingRank::log_progress() {
  const Source& machine = work_.transfer.machine;
  work_.log.update(machine.report(work_.rank).phase, outcome(), machine.has_ended(work_.rank));
}

bool LeavingRank::finished() const {
  return work_.transfer.machine.has_ended(work_.rank) &&
         (thaw_ || (retirement_ && retirement_->finished()));
}

move::Outcome LeavingRank::outcome() const {
  move::Outcome outcome = work_.transfer.machine.outcome(work_.rank);
  work_.log.add_times_to(outcome);
  outcome.bytes = work_.meter->bytes;
  if (work_.state->precopy.started) outcome.method = move::Method::precopy;
  outcome.dirty_tracking = work_.state->precopy.dirty_tracking;
  replay_.add_to(outcome);
  if (retirement_) retirement_->add_to(outcome);
  return outcome;
}

move::RankProgress LeavingRank::progress() const {
  const protocol::MoveReport state = work_.transfer.machine.report(work_.rank);
  return {state.rank, state.destination, state.phase, work_.meter->bytes, memory_bytes_};
}

std::optional<move::PrecopyState> LeavingRank::precopy_state() const {
  const move::Source& common = work_.transfer.machine.move();
  if (!precopy_began_ || thaw_ || !(common.precopying() || common.prepared())) return std::nullopt;
  const image::PrecopyProgress& progress = work_.state->precopy;
  return move::PrecopyState{*precopy_began_,
                            work_.meter->bytes,
                            progress.unsent_bytes,
                            progress.hot_bytes,
                            progress.written_bytes_per_second,
                            progress.sent_bytes_per_second};
}

}  // namespace ferry::agent
