// When a DrainTask chooses waves, and how it follows its Waves.
#include <algorithm>

#include "base/overloaded.h"
#include "base/timeouts/moves.h"
#include "protocol/drain/task.h"

namespace ferry::protocol::drain {
namespace {

// With fewer ranks the first waves are most of the node. With smaller ones, the freeze of a wave
// costs as much as its copy.
constexpr std::size_t wave_units_min = 4;
constexpr std::uint64_t unit_bytes_min = 64 * mebibyte;

// The forecast is rough, and a destination that dies between two waves ends the job.
constexpr double forecast_share_max = 0.75;

// A deadline or a timeout must leave time for the waves, for the way back, and for another copy.
constexpr int copies_in_time_for_waves = 3;

Waves::Stage stage_of(const NodeState::Move& move) {
  using enum Waves::Stage;
  if (move.flushed) return frozen;
  if (move.can_freeze) return sent;
  if (move.precopying) return sending;
  return move.awaits_method ? prepared : preparing;
}

bool is_frozen(Rank rank, const NodeState& node) {
  return node.leaving.contains(rank) && node.leaving.at(rank).flushed;
}

}  // namespace

std::vector<std::vector<Rank>> DrainTask::find_wave_units(
    std::span<const placement::PlacedRank> ranks, const NodeState& node) const {
  std::vector<std::vector<Rank>> units;
  std::map<NodeId, std::size_t> sharers;  // of each group, as an index into units
  for (const placement::PlacedRank& placed : ranks) {
    std::size_t index = units.size();
    if (node.running.at(placed.rank).shares_memory)
      index = sharers.try_emplace(spec_.first_nodes.at(placed.rank), index).first->second;
    units.resize(std::max(units.size(), index + 1));
    units[index].push_back(placed.rank);
  }
  return units;
}

// With a spare CPU, a pre-copy and twins cost the job little, and need only one commit. On a
// crowded node a wave frees no core.
bool DrainTask::may_go_in_waves(const std::vector<std::vector<Rank>>& units,
                                const NodeState& node) const {
  if (has_tried_waves_ || options_.dry_run) return false;
  if (options_.method == move::Method::waves) return units.size() > 1;
  if (options_.method != move::Method::automatic || units.size() < wave_units_min ||
      node.has_spare_cpus() || node.running.size() > node.cpus)
    return false;
  return cargo_of(node).bytes - node.local_files.bytes >= units.size() * unit_bytes_min;
}

// The first transfer is prepared. Returns false if it is to go on as any other.
bool DrainTask::tries_waves(const NodeState& node, Instant now) {
  const bool is_forced = options_.method == move::Method::waves;
  std::string reason = rule_out_waves(node, now);
  if (reason.empty() && !is_forced) {
    const bool knows_company =
        common_stalls_.knows_company(std::min(latest_freeze(node), due_), now);
    if (const auto question = common_stalls_.take_question()) actions_.emplace_back(*question);
    if (awaits_link_rate(moving_.front(), node) ||
        (!knows_company && !common_stalls_.is_in_storm()))
      return true;
    // Such a probe shows only that the link is no slower, and on a fast one a plain copy wins.
    const bool is_probe_low = lacks_share_for_link(node);
    const double rate = std::max(expected_link_rate(node), is_probe_low ? node.link_limit : 0);
    const double share =
        forecast_waves(weigh_units(node), node.local_files, rate, pace(node).slowdown);
    if (is_probe_low && node.link_limit == 0)
      reason = "the link's speed is unknown; up to 40 Gbit/s, --method waves may lose less";
    if (share > forecast_share_max)
      reason = fmt::format("they would lose {:.0f}% of what a plain copy does", 100 * share);
    if (common_stalls_.is_in_storm())
      reason = "many nodes are being drained, and can share a stall";
  }
  if (!reason.empty()) {
    log(LogLevel::info, "no waves: {}", reason);
    if (is_forced) waves_warning_ = "no waves: " + reason;
    first_.reset();
    return false;
  }
  parting_ = Parting::at_source(
      self_, node.leaving.at(moving_.front()).destination, {moving_.begin(), moving_.end()},
      {.accepted = options_.accepted, .is_gated = takes_local_files(node)});
  waves_.emplace(weigh_units(node), expected_link_rate(node), is_forced);
  if (is_gated()) actions_.emplace_back(CloseGate{moving_, is_forced});
  return true;
}

std::vector<WaveUnit> DrainTask::weigh_units(const NodeState& node) const {
  std::vector<WaveUnit> units;
  for (const std::vector<Rank>& ranks : first_->units) {
    WaveUnit& unit = units.emplace_back(WaveUnit{ranks});
    for (const Rank rank : ranks) unit.bytes += bytes_of(rank, node);
  }
  return units;
}

std::string DrainTask::rule_out_waves(const NodeState& node, Instant now) const {
  if (options_.method != move::Method::automatic && options_.method != move::Method::waves)
    return fmt::format("the method is {}", name_of(options_.method));
  const auto awaits_method = [&](Rank rank) { return node.leaving.at(rank).awaits_method; };
  if (request_ || holds_freeze(node) || moving_ != remaining(node) ||
      moving_.size() != first_->ranks.size() || !std::ranges::all_of(moving_, awaits_method))
    return "not all ranks can leave together";
  // On a full node such waves lose half as much progress, but they can still harm a job. The rule
  // may go on the terms in journal/no-waves-by-default.md.
  if (options_.method == move::Method::automatic && takes_local_files(node))
    return "the ranks' local files must travel, and one commit is safer for those";
  const auto is_of_first_group = [&](Rank rank) {
    return spec_.first_nodes.at(rank) == spec_.first_nodes.at(moving_.front());
  };
  if (takes_local_files(node) && !std::ranges::all_of(moving_, is_of_first_group))
    return "the ranks began on several nodes";
  const Duration needed =
      copies_in_time_for_waves * cargo_of(node).copy_time(expected_link_rate(node));
  if (now + needed >= latest_freeze(node)) return "the deadline is near";
  return now + needed >= due_ ? "the timeout is near" : "";
}

// Such ranks go behind a gate even if they are independent. Without one, each wave would leave a
// copy of all the files on the destination's disk.
bool DrainTask::takes_local_files(const NodeState& node) const {
  return std::ranges::any_of(moving_,
                             [&](Rank rank) { return node.leaving.at(rank).needs_local_files; });
}

// The first transfer still has all its ranks, and so can go on.
void DrainTask::on_gate_closed(const std::string& failure) {
  if (!parting_) return;
  parting_->on_gate_closed(failure.empty());
  if (failure.empty()) return;
  log(LogLevel::info, "no waves: {}", failure);
  if (options_.method == move::Method::waves) waves_warning_ = "no waves: " + failure;
  has_tried_waves_ = true;
  waves_.reset();
  first_.reset();
  serve_parting();
}

void DrainTask::advance_waves(const NodeState& node, Instant now) {
  if (parting_->state() == Parting::State::closing) return;
  if (!std::exchange(has_tried_waves_, true)) {
    in_waves_ = {moving_.begin(), moving_.end()};
    common_stalls_.go_on_alone();
  }
  const Waves::Input input = describe_waves(node, now);
  const auto has_exited = [&](const auto& entry) {
    return entry.second.stage == Waves::Stage::released && !node.running.contains(entry.first);
  };
  if (std::ranges::any_of(input.ranks, has_exited)) return end_waves("a rank has exited", node);
  waves_->advance(input);
  using enum SteerMove::Kind;
  const auto steer = [this](Rank rank, SteerMove::Kind kind) {
    actions_.emplace_back(SteerMove{rank, kind});
  };
  for (const Waves::Action& action : waves_->take_actions()) {
    std::visit(Overloaded{[&](Waves::Release it) { steer(it.rank, release); },
                          [&](const Waves::Start& it) { start_wave(it.ranks, node); },
                          [&](Waves::Send it) {
                            steer(it.rank, it.precopies ? allow_precopy : skip_precopy);
                          },
                          [&](Waves::CutShort it) { steer(it.rank, cut_precopy_short); },
                          [&](Waves::Freeze it) { steer(it.rank, freeze); },
                          [&](const Waves::Abandon& it) { end_waves(it.reason, node); },
                          [&](const Waves::Explain& it) { log(LogLevel::info, "{}", it.text); }},
               action);
  }
  if (!waves_ || !waves_->is_done()) return;
  waves_.reset();
  first_.reset();
  follow_parting(node, now);
}

Waves::Input DrainTask::describe_waves(const NodeState& node, Instant now) const {
  const auto running = static_cast<std::uint32_t>(node.running.size());
  Waves::Input input{.free_cpus = node.cpus - std::min(node.cpus, running),
                     .reason_to_hurry = find_reason_to_hurry(node, now)};
  for (const auto& [rank, placed] : first_->ranks) {
    if (parting_->is_ahead(rank)) continue;
    Waves::RankState& state = input.ranks[rank];
    if (in_waves_.contains(rank))
      state = {stage_of(node.leaving.at(rank)), node.leaving.at(rank).precopy};
  }
  return input;
}

std::string DrainTask::find_reason_to_hurry(const NodeState& node, Instant now) const {
  if (!deferred_cancel_.empty()) return "the order was called off";
  if (parting_->is_held()) return "a rank waits for a local file";
  if (options_.method != move::Method::automatic && options_.method != move::Method::waves)
    return fmt::format("the method is now {}", name_of(options_.method));
  if (!power_off_.is_set() && due_ == never) return "";
  const auto cap = static_cast<double>(options_.bytes_per_second);
  const double rate = waves_->link_bytes_per_second();
  const Duration copy = cargo_of(node).copy_time(cap > 0 ? std::min(cap, rate) : rate);
  if (power_off_.is_set() &&
      now + copy >= power_off_.latest_freeze(copy, longest_preparation(node)))
    return "the deadline is near";
  return now + 2 * copy + timeouts::precopy_margin >= due_ ? "the timeout is near" : "";
}

// A rank that another order has taken meanwhile cannot be in the wave.
void DrainTask::start_wave(const std::vector<Rank>& ranks, const NodeState& node) {
  if (std::ranges::any_of(ranks, [&](Rank rank) { return node.leaving.contains(rank); })) {
    waves_failure_ = "another order moves one of the ranks";
    return;
  }
  std::vector<placement::PlacedRank> placed;
  placed.reserve(ranks.size());
  for (const Rank rank : ranks) placed.push_back(first_->ranks.at(rank));
  start_transfer(placed, first_->answer, node);
  in_waves_.insert(ranks.begin(), ranks.end());
}

// Returns false if the rank has only been released for its wave.
bool DrainTask::note_end_in_waves(move::Outcome& outcome) {
  const bool was_in_waves = in_waves_.erase(outcome.rank) > 0;
  if (waves_ && waves_->is_releasing(outcome.rank) &&
      outcome.reason.ends_with(transfer::has_moved_on)) {
    uncharged_messages_ += outcome.control_messages;
    return false;
  }
  if (outcome.ending == move::Ending::committed) {
    if (was_in_waves) outcome.method = move::Method::waves;
    if (parting_ && (was_in_waves || is_gated())) parting_->on_left(outcome.rank, outcome.epoch);
    return true;
  }
  if (waves_ && waves_failure_.empty())
    waves_failure_ = transfer::describe_staying(outcome.rank, outcome.reason);
  // A wave can be refused for what its ranks share with the others. One transfer of all shows that.
  if (was_in_waves && outcome.ending == move::Ending::refused) {
    outcome.retry_policy = move::RetryPolicy::with_others;
    attempts_.at(outcome.rank).holds_freeze = true;
  }
  // A rank that waits at the gate may be unable to flush.
  if (is_gated() && outcome.retry_policy == move::RetryPolicy::none) {
    outcome.retry_policy = move::RetryPolicy::try_later;
    attempts_.at(outcome.rank).failures_apart = failures_apart_max;
  }
  if (must_follow() && outcome.retry_policy != move::RetryPolicy::with_others)
    ++attempts_.at(outcome.rank).failures_apart;
  return true;
}

// The ranks are placed anew, but a wave that has stalled the job is better finished. After a notice
// that holds only for the last one, since any other would delay the look at the deadline.
void DrainTask::end_waves(const std::string& reason, const NodeState& node) {
  log(LogLevel::info, "the waves end: {}", reason);
  if (options_.method == move::Method::waves) waves_warning_ = "the waves have ended: " + reason;
  in_waves_.insert(moving_.begin(), moving_.end());
  const bool is_last =
      std::ranges::all_of(remaining(node), [&](Rank rank) { return is_frozen(rank, node); });
  call_off_moves(reason, node, has_new_notice_ && !is_last);
  has_tried_waves_ = true;
  waves_.reset();
  first_.reset();
}

void DrainTask::call_off_moves(const std::string& reason, const NodeState& node,
                               bool even_if_frozen) {
  for (const Rank rank : moving_) {
    if (is_frozen(rank, node) && !even_if_frozen) continue;
    attempts_.at(rank).is_called_off = true;
    actions_.emplace_back(AbortMove{rank, reason, move::RetryPolicy::with_others});
  }
}

}  // namespace ferry::protocol::drain
