#include "protocol/drain/spare_trial.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/timeouts/moves.h"

namespace ferry::protocol::drain {
namespace {

// A smaller load is gone before a probe could tell much.
constexpr std::uint64_t load_bytes_min = 16 * mebibyte;

// A destination's first probe sends at most this share of its load.
constexpr std::uint64_t load_bytes_per_probe_byte = 32;
constexpr std::uint64_t probe_bytes_min = 2 * mebibyte;

// More probes than this would measure the source's CPUs.
constexpr std::size_t destinations_max = 8;

// Far slower: by this factor than the source's link, and by the second than the best candidate.
// Connections that share a link get unequal parts of it, so the second factor cannot stand alone.
constexpr double far_slower_than_link = 4;
constexpr double far_slower_than_candidate = 2;

// Short connections on one full link have got parts that differ by a factor of 15.
constexpr double unfairness_max = 32;

double seconds_for(std::uint64_t bytes, double rate) {
  return static_cast<double>(bytes) / rate;
}

}  // namespace

std::uint64_t probe_bytes_for(std::uint64_t load_bytes) {
  return std::max(probe_bytes_min, load_bytes / load_bytes_per_probe_byte);
}

void SpareTrial::advance(const Input& input, Instant now) {
  const auto is_over = [&](const auto& nodes) {
    return now >= step_ends_ ||
           std::ranges::none_of(nodes, [&](NodeId node) { return unanswered_.contains(node); });
  };
  if (step_ == Step::idle) begin(input, now);
  if (step_ == Step::measuring && is_over(on_trial_) && input.wants_second_probe)
    measure(input, Step::measuring_again, now);
  if ((step_ == Step::measuring || step_ == Step::measuring_again) && is_over(on_trial_))
    end_measuring(input, now);
  if (step_ == Step::comparing && is_over(on_trial_) && is_over(candidates_)) judge(input, now);
  if (step_ == Step::confirming && is_over(on_trial_)) judge(input, now);
  if (step_ == Step::idle) on_trial_.clear();
}

void SpareTrial::on_probe(NodeId node, std::optional<PathRate> found) {
  if (unanswered_.erase(node) == 0) return;
  if (!found && candidates_.contains(node)) actions_.emplace_back(AvoidNode{node});
  if (!found) return;
  if (!found->is_network_bound) host_bound_.insert(node);
  const double rate = std::max(found->bytes_per_second, 1.0);
  if (step_ != Step::confirming) side_by_side_[node] = rate;
  rates_[node] = std::max(rates_[node], rate);
}

// A small load needs no rate unless there is a deadline. Its destination is tried only once it has
// been silent for a while, and then to find out which candidates answer.
void SpareTrial::begin(const Input& input, Instant now) {
  std::erase_if(silent_since_, [&](const auto& each) {
    return !input.loads.contains(each.first) || !input.loads.at(each.first).is_silent;
  });
  const bool has_choice = !input.candidates.empty();
  bool needs_rate = input.has_deadline;
  bool is_silent = false;
  for (const auto& [node, load] : input.loads) {
    if (tried_.contains(node)) continue;
    if (on_trial_.size() < destinations_max) on_trial_.insert(node);
    needs_rate |= has_choice && load.bytes >= load_bytes_min;
    if (!load.is_silent) continue;
    const Instant since = silent_since_.try_emplace(node, now).first->second;
    is_silent |= has_choice && now >= since + timeouts::spare_trial_round;
  }
  if (on_trial_.empty() || (!needs_rate && !is_silent)) return;
  for (const auto& [node, load] : input.loads) tried_.insert(node);
  if (!needs_rate) return compare(input, probe_bytes_min, now);
  measure(input, Step::measuring, now);
}

void SpareTrial::measure(const Input& input, Step step, Instant now) {
  step_ = step;
  step_ends_ = now + timeouts::spare_trial_round;
  for (const NodeId node : on_trial_) {
    if (input.loads.contains(node)) probe(node, probe_bytes_for(input.loads.at(node).bytes));
  }
}

void SpareTrial::end_measuring(const Input& input, Instant now) {
  step_ = Step::idle;
  const auto is_in_doubt = [&](NodeId node) {
    if (!input.loads.contains(node)) return false;
    return !rates_.contains(node) || seems_slow(node, input);
  };
  if (!input.candidates.empty() && std::ranges::any_of(on_trial_, is_in_doubt))
    compare(input, UINT64_MAX, now);
}

bool SpareTrial::is_worth_a_change(NodeId node, double seconds_saved) const {
  return seconds_saved > to_seconds(host_bound_.contains(node) ? timeouts::busy_spare_change_gain
                                                               : timeouts::spare_change_gain);
}

bool SpareTrial::seems_slow(NodeId node, const Input& input) const {
  const double rate = rates_.at(node);
  const double fair_share = input.link_limit / static_cast<double>(on_trial_.size());
  const std::uint64_t bytes = input.loads.at(node).bytes;
  return input.may_compare && bytes >= load_bytes_min &&
         is_worth_a_change(node, seconds_for(bytes, rate)) &&
         (input.link_limit == 0 || far_slower_than_link * rate < fair_share);
}

void SpareTrial::compare(const Input& input, std::uint64_t bytes_max, Instant now) {
  step_ = Step::comparing;
  step_ends_ = now + timeouts::spare_trial_round;
  side_by_side_.clear();
  candidates_.clear();
  for (const NodeId node : input.candidates) {
    if (!input.loads.contains(node)) candidates_.insert(node);
  }
  for (const NodeId node : on_trial_) probe(node, bytes_max);
  for (const NodeId node : candidates_) probe(node, bytes_max);
}

void SpareTrial::judge(const Input& input, Instant now) {
  const bool is_confirmed = std::exchange(step_, Step::idle) == Step::confirming;
  std::vector<LeaveNode> left;
  for (const NodeId node : on_trial_) {
    std::string fault = input.loads.contains(node) ? find_fault(node, input) : "";
    if (!fault.empty()) left.push_back({node, std::move(fault)});
  }
  for (const LeaveNode& leave : left) {
    if (is_confirmed || !rates_.contains(leave.node)) continue;
    step_ = Step::confirming;
    step_ends_ = now + timeouts::spare_trial_round;
    probe(leave.node, probe_bytes_for(input.loads.at(leave.node).bytes));
  }
  if (left.empty() || step_ == Step::confirming) return;
  for (const NodeId node : candidates_) {
    if (is_no_better(node, left.front().node)) actions_.emplace_back(AvoidNode{node});
  }
  for (LeaveNode& leave : left) {
    actions_.emplace_back(AvoidNode{leave.node});
    actions_.emplace_back(std::move(leave));
  }
}

// Without a deadline, a silent destination is left to its moves, which wait longer for an agent
// that only lacks a CPU. The rank runs meanwhile.
std::string SpareTrial::find_fault(NodeId node, const Input& input) const {
  const double best = best_candidate_rate();
  const Load& load = input.loads.at(node);
  if (best == 0) return "";
  if (!rates_.contains(node)) {
    const bool is_silent = input.has_deadline && load.is_silent;
    return is_silent ? "the destination does not answer, and another node does" : "";
  }
  if (!seems_slow(node, input)) return "";
  const double rate = rates_.at(node);
  double link = 0;
  for (const auto& [each, share] : side_by_side_) link += share;
  const double fair_share = link / static_cast<double>(on_trial_.size());
  const double gain = seconds_for(load.bytes, rate) - seconds_for(load.bytes, fair_share);
  if (far_slower_than_link * rate >= fair_share || far_slower_than_candidate * rate >= best ||
      !is_worth_a_change(node, gain))
    return "";
  return fmt::format("the path to the destination carries {:.3g} MB/s, and this node's link {:.0f}",
                     rate / 1e6, link / 1e6);
}

// A sound candidate that is avoided may leave the ranks on a crowded node, while a bad one that is
// chosen costs only its own trial. So the evidence must be plain.
bool SpareTrial::is_no_better(NodeId candidate, NodeId left) const {
  if (!rates_.contains(candidate)) return !rates_.contains(left);
  const double rate = rates_.at(candidate);
  return rates_.contains(left) && rate < far_slower_than_candidate * rates_.at(left) &&
         unfairness_max * rate < best_candidate_rate();
}

double SpareTrial::best_candidate_rate() const {
  double best = 0;
  for (const auto& [node, rate] : side_by_side_) {
    if (candidates_.contains(node)) best = std::max(best, rate);
  }
  return best;
}

// Paths that were not probed share the link with those that were, so they add nothing to the rate.
std::optional<double> SpareTrial::rate_for(const std::map<NodeId, Load>& loads) const {
  double bytes = 0;
  double seconds = 0;
  for (const auto& [node, load] : loads) {
    if (!rates_.contains(node)) continue;
    const std::uint64_t load_bytes = std::max<std::uint64_t>(load.bytes, 1);
    bytes += static_cast<double>(load_bytes);
    seconds = std::max(seconds, seconds_for(load_bytes, rates_.at(node)));
  }
  return seconds > 0 ? std::optional(bytes / seconds) : std::nullopt;
}

void SpareTrial::probe(NodeId node, std::uint64_t bytes_max) {
  if (unanswered_.insert(node).second) actions_.emplace_back(ProbePath{node, bytes_max});
}

}  // namespace ferry::protocol::drain
