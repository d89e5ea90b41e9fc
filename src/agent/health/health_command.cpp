#include "agent/health/health_command.h"

#include "agent/health/health_output.h"
#include "agent/health_command_line.h"
#include "agent/outside_helper.h"
#include "base/timeouts/health.h"

namespace ferry::agent {

HealthCommand::HealthCommand(Context& context, Tree& tree, Moves& moves)
    : context_(context), tree_(tree), moves_(moves), timer_(context.loop) {
  if (!context.spec.auto_drain_config.health_command.empty()) timer_.after(0s, [this] { run(); });
}

void HealthCommand::run() {
  const protocol::JobSpec& spec = context_.spec;
  program_ = run_on_node(
      context_.loop,
      health_command_line(spec.auto_drain_config.health_command,
                          spec.parts.front().working_directory, spec.name,
                          spec.nodes[context_.self].name, is_second_try_),
      [this](const Result<std::string>& output) { handle_result(output); },
      [this] { start_clock(); });
}

// The time is counted in ticks, so that a suspension of the job is none. The command is not killed,
// since that would wait for the same disk.
void HealthCommand::start_clock() {
  running_time_ = {};
  timer_.every(timeouts::health_command_tick, [this] {
    running_time_ += timeouts::health_command_tick;
    if (running_time_ < timeouts::health_command) return;
    running_time_ = {};
    recovery_.on_failure();
    drain(fmt::format("it has not ended in {:g} s", to_seconds(timeouts::health_command)), {});
  });
}

// A check that cannot be made hides those after &&. So a second try follows at once, in which
// ferry's own checks pass if they cannot be made. Only their failures count in it, since any
// other command may rely on the check before it.
void HealthCommand::handle_result(const Result<std::string>& output) {
  const bool was_second_try = is_second_try_;
  is_second_try_ = !was_second_try && !output && output.error().error_number != 0;
  timer_.after(is_second_try_ ? Duration() : context_.spec.auto_drain_config.health_period,
               [this] { run(); });
  if (output && was_second_try) return;
  if (output) return note_success();
  recovery_.on_failure();
  const auto [deadline, reason] = parse_health_output(output.error().message);
  if (output.error().error_number == 0) return drain(reason, deadline);
  // The command could not be run. That is no reason to drain, or a typing error would drain every
  // node.
  if (std::exchange(told_missing_, true)) return;
  tree_.record(
      Note{Note::Kind::stayed, fmt::format("its health command cannot be run: {}", reason), true});
}

// A notice that names no time may have come at any moment since the command's last run.
move::MoveOptions HealthCommand::plan_drain(std::optional<Duration> announced) const {
  const protocol::AutoDrainConfig& config = context_.spec.auto_drain_config;
  if (announced > timeouts::announced_deadline_max) return {};
  if (announced) return {.deadline = announced};
  return {.deadline = config.notice,
          .deadline_doubt = std::min(config.health_period, config.notice / 2)};
}

// A deadline that has come nearer goes to the drain under way, or starts one without delay. So
// does an announced one, if somebody has opened the node, or the last deadline has passed.
void HealthCommand::drain(std::string_view reason, std::optional<Duration> announced) {
  move::MoveOptions options = plan_drain(announced);
  const Instant now = Clock::now();
  const Instant power_off = options.deadline ? now + *options.deadline : never;
  const bool is_nearer = power_off < power_off_ - timeouts::announced_deadline_jitter;
  if (!moves_.is_open() && !moves_.holds().has(Holder::health)) moves_.cordon({Holder::health});
  const bool is_news = moves_.is_open() || (power_off_ < now && power_off > now);
  const bool is_urgent = is_nearer || (announced && options.deadline && is_news);
  if (moves_.is_drained() || (now < next_drain_ && !is_urgent)) return;
  next_drain_ = never;
  power_off_ = power_off;
  options.cause = fmt::format("health command: {}", reason);
  moves_.drain_unasked({Holder::health}, options, [this](const std::string&) {
    next_drain_ = Clock::now() + timeouts::health_drain_retry;
  });
}

void HealthCommand::note_success() {
  if (next_drain_ != never) next_drain_ = {};  // the next failure is news, and no retry
  const auto healthy = recovery_.on_success(moves_.holds().has(Holder::health), Clock::now());
  if (!healthy) return;
  power_off_ = never;
  moves_.release_unasked({Holder::health}, fmt::format("its health command has passed for {:g} s",
                                                       to_seconds(*healthy)));
}

}  // namespace ferry::agent
