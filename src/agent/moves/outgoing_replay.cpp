// A leaving rank's part in planning a replay, and its replay. outgoing.cpp has the rest.
#include "agent/hold_point.h"
#include "agent/moves/outgoing.h"
#include "agent/unless_blocked.h"
#include "base/log.h"

namespace ferry::agent {
namespace {

// Indexed by image::ReplayStep.
constexpr std::array replay_hold_points = {"source.snapshot", "source.twin-start",
                                           "source.twin-running", "source.twin-wait",
                                           "source.comparison"};

}  // namespace

// A rank that stays counts as one CPU.
bool has_spare_cpus(const MoveContext& move_context) {
  constexpr double spare_cpus_min = 0.75;
  auto used = static_cast<double>(move_context.running_ranks());
  for (const auto& [rank, move] : move_context.leaving)
    used += std::max(0.0, move->profile().cpus_used - 1);
  return usable_cpu_count() - used >= spare_cpus_min;
}

RankCounters Outgoing::read_counters() const {
  const auto process = move_context_.hosts(rank()) ? move_context_.ranks.process(rank()) : nullptr;
  const auto addresses = move_context_.counter_addresses.find(rank());
  if (!process || addresses == move_context_.counter_addresses.end()) return {Clock::now()};
  return unless_blocked(
             [pid = process->pid(), at = addresses->second] { return read_rank_counters(pid, at); })
      .value_or(RankCounters{Clock::now()});
}

move::RankProfile Outgoing::profile() const {
  const image::PrecopyProgress& precopy = worker_state_->precopy_progress;
  move::RankProfile profile = profile_between(first_counters_, read_counters());
  if (!machine().twin_obstacle().empty()) profile.replay_obstacle = machine().twin_obstacle();
  profile.memory_bytes = memory_bytes_;
  profile.dirty_bytes = precopy.unsent_bytes;
  profile.snapshot_bytes =
      precopy.dirty_tracking ? profile.dirty_bytes : std::max(memory_bytes_, profile.dirty_bytes);
  return profile;
}

void Outgoing::measure_link(std::uint64_t bytes_max) {
  watch_copy();
  worker_.run([worker_state = worker_state_,
               bytes_max] { return image::measure_link(worker_state->streams, bytes_max); },
              [this](const Result<double>& measured) {
                if (!measured) return fail_copy(measured.error());
                link_bytes_per_second_ = *measured;
                move_context_.on_change();
              });
}

void Outgoing::start_twin(const move::TwinPlan& plan) {
  twin_plan_ = plan;
  is_twin_starting_ = true;
  move_context_.memory.begin_replay(rank());
  feed([](Source& source, Instant now) { source.replay(now); });
}

void Outgoing::act(Source::Replay) {
  const image::TwinOptions options{
      .control = move_context_.counter_addresses[rank()].replay_control,
      .log_bytes = twin_plan_->log_bytes,
      .expected_log_bytes = twin_plan_->expected_log_bytes,
      .has_spare_cpus = twin_plan_->has_spare_cpus,
      .has_memory = [reserve = twin_plan_->memory_reserve,
                     available = move_context_.memory.gauge()](
                        std::uint64_t bytes) { return available() > reserve + bytes; },
      .rotate_cpu = [throttle =
                         move_context_.throttle] { throttle->cpu_rotation.move_to_next_cpu(); },
      .on_step =
          [parties = describe_parties()](image::ReplayStep step) {
            HoldPoint::block(replay_hold_points.at(static_cast<std::size_t>(step)), parties);
          }};
  meter_->planned_bytes_per_second = twin_plan_->bytes_per_second;
  meter_->yielding = twin_plan_->bytes_per_second > 0;
  meter_->shares_cpus = !twin_plan_->has_spare_cpus;
  watch_copy();
  worker_.run(
      [worker_state = worker_state_, options] {
        return worker_state->checkpointer->start_twin(worker_state->streams, options,
                                                      worker_state->replay_progress);
      },
      [this](const Result<>& started) {
        meter_->shares_cpus = false;
        is_twin_starting_ = false;
        if (!started) return fail_copy(started.error());
        if (twin_progress().stage == move::TwinProgress::Stage::running)
          log_info("{}: its twin runs, {:.2f} s behind", log_.subject(),
                   to_seconds(twin_progress().lag));
        forward_log();
        move_context_.on_change();
      });
}

void Outgoing::forward_log() {
  if (!machine().replaying()) return;
  worker_.run([worker_state = worker_state_] { return worker_state->checkpointer->forward_log(); },
              [this](const Result<>& forwarded) {
                meter_->yielding = false;
                if (!forwarded) return fail_copy(forwarded.error());
                const std::string failure = worker_state_->replay_progress.failure();
                if (!failure.empty()) log_warning("{}: no twin: {}", log_.subject(), failure);
                if (failure.empty())
                  log_info("{}: its twin is {:.2f} s behind at the freeze", log_.subject(),
                           to_seconds(twin_progress().lag));
                feed([](Source& source, Instant now) { source.on_replayed(now); });
              });
}

void Outgoing::end_replay(const move::ReplayLimits& limits) {
  image::ReplayProgress& replay = worker_state_->replay_progress;
  replay.next_call_max = limits.next_call;
  replay.twin_wait_max = limits.twin;
  replay.end = true;
}

move::TwinProgress Outgoing::twin_progress() const {
  using enum move::TwinProgress::Stage;
  const image::ReplayProgress& replay = worker_state_->replay_progress;
  if (!twin_plan_ || is_twin_starting_) return {twin_plan_ ? starting : none};
  if (!replay.has_started || !replay.failure().empty()) return {failed};
  return {running, replay.lag};
}

}  // namespace ferry::agent
