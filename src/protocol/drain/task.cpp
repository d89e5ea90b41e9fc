#include "protocol/drain/task.h"

#include <algorithm>

#include "base/check.h"
#include "base/hostlist.h"
#include "base/overloaded.h"
#include "base/timeouts/moves.h"

namespace ferry::protocol::drain {
namespace {

// All orders of a node take their snapshots in turn, so the memory that one finds free is its own.
bool has_snapshot_under_way(const NodeState& node) {
  return std::ranges::any_of(node.leaving, [](const auto& move) {
    return move.second.twin.stage == move::TwinProgress::Stage::starting;
  });
}

}  // namespace

NodeState::Move state_of(const transfer::Source& source, Rank rank) {
  const move::Source& common = source.move();
  const bool goes = source.goes(rank);
  // Until a rank that has dropped out is reported as ended, it is open whether the others may
  // freeze.
  const bool has_dropped_out = !source.roster().goes(rank) && !source.roster().is_empty();
  return {.preparing = common.preparing() || has_dropped_out,
          .precopying = goes && common.precopying(),
          .can_freeze = goes && common.prepared(),
          .replaying = goes && common.replaying(),
          .destination = common.plan().destination,
          .has_destination_answered = common.has_destination_answered(),
          .awaits_method = goes && common.awaits_method(),
          .preparation = common.preparation(),
          .awaits_inspections = source.step() < transfer::Source::Step::prepare,
          .sends_cargo_ahead = goes && source.step() == transfer::Source::Step::send_cargo_ahead,
          .is_failing = source.step() == transfer::Source::Step::resume,
          .needs_local_files = source.finding(rank).needs_local_files};
}

DrainTask::DrainTask(const JobSpec& spec, NodeId self, std::optional<std::vector<Rank>> ranks,
                     const move::MoveOptions& options, Instant now)
    : spec_(spec),
      self_(self),
      ranks_(std::move(ranks)),
      options_{.dry_run = options.dry_run,
               .cause = options.cause,
               .accepted = spec.accepted,
               .assumed = options.assumed},
      began_(now),
      next_tick_(now + timeouts::drain_tick),
      common_stalls_(now) {
  if (!is_drain()) common_stalls_.go_on_alone();
  if (options.deadline) common_stalls_.expect_others(now + timeouts::notices_within);
  amend(options, now);
}

void DrainTask::amend(const move::MoveOptions& options, Instant now) {
  amend_limits(options, now);
  options_.declared.add(options.declared);
  options_.oversubscribe |= options.oversubscribe;
  if (options.method != move::Method::automatic) options_.method = options.method;
  for (const std::string& loss : options.accepted) {
    if (std::ranges::count(options_.accepted, loss) == 0) options_.accepted.push_back(loss);
  }
  if (!options.deadline) return;
  const bool is_nearer = !power_off_.is_set() || *options.deadline < power_off_.time_left(now);
  power_off_.tighten(now + *options.deadline, options.deadline_doubt, now);
  if (!is_nearer || !parting_) return;
  has_new_notice_ = true;
  parting_->on_notice();
}

// The limits are --to, --bandwidth and --timeout. An order with a deadline has only its own.
void DrainTask::amend_limits(const move::MoveOptions& options, Instant now) {
  if (is_before_deadline(now)) return options.deadline ? loosen_limits(options, now) : void();
  if (options.deadline || !options.only.empty()) {
    options_.only = options.only;
    options_.pins = options.pins || (options_.pins && !options.only.empty());
  }
  if (options.deadline || options.bytes_per_second > 0)
    options_.bytes_per_second = options.bytes_per_second;
  if (!options.deadline && !options.timeout) return;
  options_.timeout = options.timeout;
  due_ = options.timeout ? now + *options.timeout : never;
}

// Of two orders with deadlines, neither may hold the other up.
void DrainTask::loosen_limits(const move::MoveOptions& options, Instant now) {
  if (options.only != options_.only) {
    options_.only.clear();
    options_.pins = false;
  }
  const auto [low, high] = std::minmax({options.bytes_per_second, options_.bytes_per_second});
  options_.bytes_per_second = low == 0 ? 0 : high;
  const Instant due = options.timeout ? now + *options.timeout : never;
  if (due <= due_) return;
  options_.timeout = options.timeout;
  due_ = due;
}

void DrainTask::cancel(const std::string& reason) {
  if (cancelled()) return;
  if (is_gated()) {
    if (deferred_cancel_.empty()) deferred_cancel_ = reason;
    return;
  }
  waves_.reset();
  parting_.reset();
  deferred_cancel_.clear();
  cancel_reason_ = reason;
  request_.reset();
  common_stalls_.go_on_alone();
  log(LogLevel::warning, "{}", reason);
  for (const Rank rank : moving_) actions_.emplace_back(AbortMove{rank, reason});
}

void DrainTask::on_job_end() {
  deferred_cancel_.clear();
  if (parting_) {
    parting_->on_job_end();
    serve_parting();
  }
  cancel(move::job_is_ending);
}

void DrainTask::advance(const NodeState& node, Instant now) {
  FERRY_CHECK(!done_);
  if (waves_ && has_new_notice_) end_waves("a notice has come", node);
  if (waves_ && !waves_failure_.empty()) end_waves(waves_failure_, node);
  if (parting_) follow_parting(node, now);
  if (!cancelled()) hold_back_dependents(node, now);
  if (!cancelled() && !request_ && !startable(node, now).empty()) {
    request_ = make_request(node, now);
    actions_.emplace_back(RequestPlacement{*request_});
  }
  awaits_deadline_ &= is_before_deadline(now);
  if (!cancelled() && in_waves_.empty() && !waves_ && try_spares(node, now)) {
    warn_if_late(node, now);
    confirm_lateness(node, now);
    choose_methods(node, now);
    end_costly_precopies(node);
    if (!request_) freeze_together(node, now);
  }
  if (waves_) advance_waves(node, now);
  if (moving_.empty()) {
    pace_meter_ = {};
    precopy_budget_ = {};
  }
  if (moving_.empty() && !request_) common_stalls_.stand_aside(now);
  if (!moving_.empty()) common_stalls_.take_part();
  is_held_up_ = finds_no_way(node);
  moving_.empty() ? complete_if_due(node, now) : obstacle_.clear();
}

void DrainTask::tick(const NodeState& node, Instant now) {
  if (now >= due_) cancel(fmt::format("timed out after {:g} s", to_seconds(*options_.timeout)));
  if (now < next_tick_) return;
  next_tick_ = now + timeouts::drain_tick;
  if (in_waves_.empty()) {
    supervise_cargo(node, now);
    supervise_precopies(node, now);
  }
  if (!cancelled()) renew_fork_gates(node);
  actions_.emplace_back(ReportProgress{obstacle_});
  if (std::exchange(logged_obstacle_, obstacle_) != obstacle_ && !obstacle_.empty())
    log(LogLevel::info, "waiting for {}", obstacle_);
}

std::vector<Rank> DrainTask::wanted(const NodeState& node) const {
  std::vector<Rank> ranks;
  for (const auto& [rank, report] : node.running) {
    // A late recall must not take ranks away from a group that has become whole.
    if (is_way_back_gated_ && !node.awaiting_group.contains(rank)) continue;
    if (!ranks_ || std::ranges::count(*ranks_, rank) > 0) ranks.push_back(rank);
  }
  return ranks;
}

std::vector<Rank> DrainTask::remaining(const NodeState& node) const {
  std::vector<Rank> ranks = wanted(node);
  std::erase_if(
      ranks, [&](Rank rank) { return attempts_.contains(rank) && attempts_.at(rank).closed_at; });
  return ranks;
}

// Most ranks reach MPI_Init soon, and what they do on the way would make moves fail.
bool DrainTask::awaits_mpi_init(const RankReport& rank, Instant now) const {
  const Instant until = std::min(began_ + timeouts::mpi_init, power_off_.end_of_patience());
  return rank.stage == RankStage::started && (rank.pid == 0 || now < until);
}

std::vector<Rank> DrainTask::startable(const NodeState& node, Instant now) const {
  if (holds_back_attempts()) return {};
  const auto must_wait = [&](Rank rank) {
    if (is_parted_by_other_order(rank, node)) return true;
    if (node.leaving.contains(rank) || awaits_mpi_init(node.running.at(rank), now)) return true;
    if (!attempts_.contains(rank)) return false;
    const Attempts& attempts = attempts_.at(rank);
    return attempts.closed_at || now < attempts.next_at ||
           (attempts.awaits_turn && !moving_.empty());
  };
  std::vector<Rank> ranks;
  std::vector<Rank> waiting;
  for (const Rank rank : wanted(node)) (must_wait(rank) ? waiting : ranks).push_back(rank);
  std::erase_if(ranks, [&](Rank rank) {
    return std::ranges::any_of(waiting, [&](Rank other) { return depends_on(rank, other); });
  });
  return ranks;
}

// No rank of a drain leaves while it is open whether another can. An obstacle that passes by itself
// holds nothing, since it may be waiting for those very moves.
bool DrainTask::holds_freeze(const NodeState& node) const {
  const auto holds = [&](const auto& entry) {
    return entry.second.holds_freeze && node.running.contains(entry.first);
  };
  const auto is_failing = [&](Rank rank) { return node.leaving.at(rank).is_failing; };
  return is_drain() && (awaits_deadline_ || std::ranges::any_of(attempts_, holds) ||
                        std::ranges::any_of(moving_, is_failing));
}

// If an attempt found a child process, the rank must not start another child before it is frozen.
void DrainTask::renew_fork_gates(const NodeState& node) {
  for (const Rank rank : remaining(node)) {
    const bool flushed = node.leaving.contains(rank) && node.leaving.at(rank).flushed;
    if (!flushed && attempts_.contains(rank) && attempts_.at(rank).forks)
      actions_.emplace_back(RenewForkGate{rank, timeouts::fork_gate_lease});
  }
}

// With those that have ended, unless all have.
std::vector<move::PrecopyState> DrainTask::running_precopies(const NodeState& node) const {
  const auto precopying = [&](Rank rank) { return node.leaving.at(rank).precopying; };
  if (std::ranges::none_of(moving_, precopying)) return {};
  std::vector<move::PrecopyState> states;
  for (const Rank rank : moving_) {
    if (const auto& state = node.leaving.at(rank).precopy) states.push_back(*state);
  }
  return states;
}

// The job should stall only once. So all ranks end pre-copy together, and no rank freezes while
// another is still in pre-copy.
void DrainTask::supervise_precopies(const NodeState& node, Instant now) {
  using enum SteerMove::Kind;
  const std::vector<move::PrecopyState> states = running_precopies(node);
  if (states.empty()) {
    if ((!planner_ || planner_->is_done()) && !holds_freeze(node) && !request_) return;
    for (const Rank rank : moving_) actions_.emplace_back(SteerMove{rank, keep_waiting});
    return;
  }
  const bool is_deadline_near = now >= latest_freeze(node) && !spare_trial_.is_under_way();
  const bool has_time = !is_deadline_near && move::has_time_to_precopy(states, now, due_);
  const auto kind = has_time ? keep_waiting : cut_precopy_short;
  if (kind == cut_precopy_short) {
    common_stalls_.go_on_alone();
    log(LogLevel::warning, "ranks {}: ending pre-copy, as the {} is near", compress_ranges(moving_),
        is_deadline_near ? "deadline" : "timeout");
  }
  for (const Rank rank : moving_) actions_.emplace_back(SteerMove{rank, kind});
}

// Returns whether the ranks may freeze.
bool DrainTask::plan_freeze(const NodeState& node, bool must_wait, Instant now) {
  const auto awaits_freeze = [&](Rank rank) { return node.leaving.at(rank).awaits_freeze(); };
  if (std::ranges::none_of(planned_, awaits_freeze)) planner_.reset();
  if (!planner_ && (must_wait || std::ranges::none_of(moving_, awaits_freeze))) return false;
  // A slow node does not wait for notices that may never come.
  const Instant end_of_wait = pace(node).slowdown > 0 ? now : std::min(latest_freeze(node), due_);
  if (!common_stalls_.knows_company(end_of_wait, now)) {
    if (const auto question = common_stalls_.take_question()) actions_.emplace_back(*question);
    return false;
  }
  PlannerInput input{.free_memory_bytes = node.free_memory_bytes,
                     .must_wait = must_wait,
                     .due = due_,
                     .latest_freeze = latest_freeze(node),
                     .pace = pace(node)};
  input.may_stall = [&](std::uint32_t stall, Instant latest) {
    if (stall != all_stalls && has_snapshot_under_way(node)) return false;
    return common_stalls_.may_begin(stall, latest, now);
  };
  for (const Rank rank : moving_) {
    const NodeState::Move& move = node.leaving.at(rank);
    if (!move.awaits_freeze() || (planner_ && std::ranges::count(planned_, rank) == 0)) continue;
    input.twins[rank] = move.twin;
    if (!move.link_bytes_per_second) continue;
    input.link_bytes_per_second = move.link_bytes_per_second;
    input.cpu_seconds_per_byte = move.cpu_seconds_per_byte;
  }
  if (!planner_) start_planner(input, node);
  const bool may_freeze = planner_->advance(input, now);
  for (PlannerAction& action : planner_->take_actions()) {
    std::visit(Overloaded{[&](Explanation& it) { log(LogLevel::info, "{}", it.text); },
                          [&](auto& order) { actions_.emplace_back(order); }},
               action);
  }
  if (const auto question = common_stalls_.take_question()) actions_.emplace_back(*question);
  if (common_stalls_.take_timeout())
    log(LogLevel::info, "not waiting any longer for other nodes' drains");
  return may_freeze;
}

void DrainTask::start_planner(const PlannerInput& input, const NodeState& node) {
  RankProfiles profiles;
  const bool has_spare_cpus = node.has_spare_cpus();
  planned_.clear();
  move::Method method = options_.method;
  if (method == move::Method::waves) method = move::Method::precopy;
  if (must_follow()) method = move::Method::stop_and_copy;
  // The snapshots would crawl, and the job with them.
  if (method == move::Method::automatic && !has_spare_cpus && !node.can_raise_cpu_share) {
    log(LogLevel::info, "no replay: no CPU is spare, and the agent may not raise its share");
    method = move::Method::precopy;
  }
  // A common stall is as long as its worst twin makes it, and every node waits for the last twin.
  if (method == move::Method::automatic && common_stalls_.is_in_storm()) {
    log(LogLevel::info, "no replay: many nodes have a notice");
    method = move::Method::precopy;
  }
  for (const auto& [rank, twin] : input.twins) {
    move::RankProfile& profile = profiles[rank] = node.profile(rank);
    if (!has_spare_cpus) profile.slack = pace_meter_.usual_slack(rank, profile.slack);
    planned_.push_back(rank);
    if (attempts_.at(rank).twin_did_harm) method = move::Method::precopy;
    if (profile.dirty_bytes == 0) continue;
    log(LogLevel::info,
        "rank {}: {:.0f} MB are dirty; it receives {:.1f} MB/s, and waits for {:.0f}% of its time",
        rank, 1e-6 * static_cast<double>(profile.dirty_bytes), 1e-6 * profile.log_bytes_per_second,
        100 * profile.slack);
  }
  planner_.emplace(method, std::move(profiles), node.cpus, has_spare_cpus);
}

void DrainTask::freeze_together(const NodeState& node, Instant now) {
  const auto any_move = [&](auto is) {
    return std::ranges::any_of(moving_, [&](Rank rank) { return is(node.leaving.at(rank)); });
  };
  const bool is_preparing =
      holds_freeze(node) || any_move([](const NodeState::Move& move) { return move.preparing; });
  if (!options_.dry_run && !plan_freeze(node, is_preparing, now)) return;
  if (is_preparing || any_move([](const NodeState::Move& move) { return move.replaying; })) return;
  for (const Rank rank : moving_) {
    if (node.leaving.at(rank).can_freeze)
      actions_.emplace_back(SteerMove{rank, SteerMove::Kind::freeze});
  }
}

}  // namespace ferry::protocol::drain
