#include "agent/moves/source/rank_replay.h"

#include "agent/hold_point.h"
#include "agent/memory/memory.h"
#include "image/gpu/use.h"
#include "image/replay/remote_control.h"

namespace ferry::agent {
namespace {

// Indexed by image::ReplayStep.
constexpr std::array replay_hold_points = {"source.snapshot", "source.twin-start",
                                           "source.twin-running", "source.twin-wait",
                                           "source.comparison"};

}  // namespace

void RankReplay::read_counters(const net::Task& done) {
  MoveContext& node = work_.transfer.node;
  const auto process = node.ranks.process(work_.rank);
  const auto addresses = node.counter_addresses.find(work_.rank);
  if (!process || addresses == node.counter_addresses.end()) return done();
  const auto counters = std::make_shared<RankCounters>();
  work_.look(
      [counters, pid = process->pid(), at = addresses->second](RankWork::State&) {
        *counters = read_rank_counters(pid, at);
        return Result<>();
      },
      [this, counters, done] {
        latest_counters_ = *counters;
        if (!first_counters_) first_counters_ = *counters;
        done();
      });
}

void RankReplay::keep_on_home_cpu(bool wanted) {
  MoveContext& node = work_.transfer.node;
  const auto process = node.ranks.process(work_.rank);
  const auto addresses = node.counter_addresses.find(work_.rank);
  if (!process || addresses == node.counter_addresses.end()) return;
  work_.worker.run([wanted, homes = work_.transfer.home_cpus, rank = work_.rank,
                    pid = process->pid(), address = addresses->second.replay_control] {
    if (!homes.get().contains(rank)) return;
    const Result<image::RemoteMemory> memory = image::RemoteMemory::open(pid);
    if (!memory) return;
    const image::RemoteControl control(*memory, address);
    const std::uint64_t cpu = wanted ? homes.get().at(rank) : replay::no_home_cpu;
    if (control.read()) std::ignore = control.write(&replay::ControlCopy::home_cpu, cpu);
  });
}

move::RankProfile RankReplay::profile(std::uint64_t memory_bytes) const {
  const image::PrecopyProgress& precopy = work_.state->precopy;
  move::RankProfile profile =
      profile_between(first_counters_.value_or(latest_counters_), latest_counters_);
  const std::string& obstacle = work_.transfer.machine.finding(work_.rank).twin_obstacle;
  if (!obstacle.empty()) profile.replay_obstacle = obstacle;
  const auto process = work_.transfer.node.ranks.process(work_.rank);
  if (process && image::gpu::use_of(*process).has_cuda) profile.replay_obstacle = "it uses a GPU";
  profile.memory_bytes = memory_bytes - std::min(memory_bytes, precopy.unchanged_bytes.load());
  profile.dirty_bytes = precopy.unsent_bytes;
  profile.snapshot_bytes =
      precopy.dirty_tracking ? profile.dirty_bytes : std::max(memory_bytes, profile.dirty_bytes);
  return profile;
}

void RankReplay::measure_link(std::uint64_t bytes_max, Duration time_max) {
  is_measuring_ = true;
  const auto rate = std::make_shared<image::LinkRate>();
  work_.send(
      [rate, bytes_max, time_max](RankWork::State& state) -> Result<> {
        *rate = FERRY_TRY(image::measure_link(state.streams_as_one_of(1), bytes_max, time_max));
        return state.end_turn();
      },
      [this, rate] {
        is_measuring_ = false;
        link_bytes_per_second_ = rate->bytes_per_second;
        cpu_seconds_per_byte_ = rate->cpu_seconds_per_byte;
        work_.transfer.node.on_change();
      });
}

void RankReplay::plan(const move::TwinPlan& plan) {
  plan_ = plan;
  is_starting_ = true;
  if (const auto peak = work_.transfer.node.memory.peak_of(work_.rank))
    peak->begin_replay(replay::pointer_table_bytes + plan.log_bytes);
  work_.transfer.feed(
      [rank = work_.rank](Source& source, Instant now) { source.replay(rank, now); });
}

image::TwinOptions RankReplay::options() const {
  const MoveContext& node = work_.transfer.node;
  const auto addresses = node.counter_addresses.find(work_.rank);
  auto buffers = work_.transfer.snapshot_buffers.lock();
  if (!buffers)
    work_.transfer.snapshot_buffers = buffers = std::make_shared<image::SnapshotBuffers>();
  return {
      .control = addresses != node.counter_addresses.end() ? addresses->second.replay_control : 0,
      .log_bytes = plan_->log_bytes,
      .expected_bytes = plan_->snapshot_bytes,
      .buffer_bytes = plan_->buffer_bytes,
      .has_spare_cpus = plan_->has_spare_cpus,
      .spare_memory = [reserve = plan_->memory_reserve,
                       available = node.memory.gauge()] { return less(available(), reserve); },
      .buffers = buffers,
      .on_running =
          [meter = work_.meter, plan = *plan_] {
            meter->planned_bytes_per_second = plan.bytes_per_second;
            meter->yielding = plan.bytes_per_second > 0;
            meter->shares_cpus = !plan.has_spare_cpus;
          },
      .on_step =
          [parties = work_.transfer.describe_parties(work_.rank)](image::ReplayStep step) {
            HoldPoint::block(replay_hold_points.at(static_cast<std::size_t>(step)), parties);
          }};
}

// The rank keeps its lane from here until its state is sent.
void RankReplay::start() {
  work_.send(
      [twin = options()](RankWork::State& state) {
        return state.checkpointer->start_twin(state.streams_as_one_of(1), twin, state.replay);
      },
      [this] {
        is_starting_ = false;
        if (progress().stage == move::TwinProgress::Stage::running)
          log_info("{}: its twin runs, {:.2f} s behind", work_.log.subject(),
                   to_seconds(progress().lag));
        forward_log();
        work_.transfer.node.on_change();
      });
}

void RankReplay::forward_log() {
  work_.send([](RankWork::State& state) { return state.checkpointer->forward_log(); },
             [this] {
               work_.meter->yielding = work_.meter->shares_cpus = false;
               const std::string failure = work_.state->replay.failure();
               if (!failure.empty()) log_warning("{}: no twin: {}", work_.log.subject(), failure);
               if (failure.empty())
                 log_info("{}: its twin is {:.2f} s behind at the freeze", work_.log.subject(),
                          to_seconds(progress().lag));
               const bool runs = progress().stage == move::TwinProgress::Stage::running;
               work_.transfer.feed([rank = work_.rank, runs](Source& source, Instant now) {
                 source.on_replayed(rank, runs, now);
               });
               work_.transfer.node.on_change();
             });
}

void RankReplay::end(const move::ReplayLimits& limits) {
  image::ReplayProgress& replay = work_.state->replay;
  replay.next_call_max = limits.next_call;
  replay.twin_wait_max = limits.twin;
  replay.end = true;
}

move::TwinProgress RankReplay::progress() const {
  using enum move::TwinProgress::Stage;
  const image::ReplayProgress& replay = work_.state->replay;
  if (!plan_ || is_starting_) return {plan_ ? starting : none};
  if (!replay.has_started || !replay.failure().empty()) return {failed};
  return {running, replay.lag};
}

void RankReplay::add_to(move::Outcome& outcome) const {
  const image::ReplayProgress& replay = work_.state->replay;
  outcome.twin_failure = replay.failure();
  outcome.predicted_bytes = replay.predicted_bytes;
  const bool failed_in_snapshot = plan_ && !outcome.reason.empty() && outcome.twin_failure.empty();
  if (replay.has_started || failed_in_snapshot) outcome.method = move::Method::replay;
}

}  // namespace ferry::agent
