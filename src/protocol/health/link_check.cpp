#include "protocol/health/link_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/timeouts/health.h"

namespace ferry::protocol::health {
namespace {

// While one node has work nearly all the time, the job waits for that node and not for the network.
constexpr double network_waiting_min = 0.15;
constexpr double working_ratio_max = 0.85;

constexpr int bad_rounds_to_find = 3;
// A round also looks good if one of its peers is as bad as this node.
constexpr int good_rounds_to_end = 2;
constexpr std::size_t rounds_max = 10;

}  // namespace

bool LinkCheck::waits_for_network() const {
  return std::min(sample_.waiting, sample_.least_waiting) >= network_waiting_min;
}

// Just after the work has shifted to another node, the means of all nodes show some waiting.
bool LinkCheck::is_check_due(Instant now) const {
  if (sample_.least_waiting_now < network_waiting_min) return false;
  const bool has_slowed = 1 - sample_.waiting <= working_ratio_max * usual_working_;
  return waits_for_network() && (has_slowed || finding_ || now >= next_routine_check_);
}

std::optional<LinkCheck::Probe> LinkCheck::on_sample(const Sample& sample, Instant now) {
  sample_ = sample;
  usual_working_ = std::max(usual_working_, 1 - sample.waiting);
  was_ever_well_ |= !waits_for_network();
  if (round_ && now >= probe_ends_) return on_result(awaited().from, {awaited().to}, now);
  if (round_ || now < next_round_) return std::nullopt;
  if (!check_) {
    if (others_.size() < 2 || !is_check_due(now)) return std::nullopt;
    check_ = Check{others_};
    if (finding_) check_->sound_reference = finding_->round.reference();
    usual_working_ = 1 - sample.waiting;
  }
  return begin_round(now);
}

// The nearest nodes on both sides come first. One of them is likely to be in this node's rack, so a
// slow path between racks is not blamed on this node.
std::optional<LinkCheck::Probe> LinkCheck::begin_round(Instant now) {
  const std::vector<NodeId>& peers = check_->peers;
  if (peers.size() < 2 || check_->rounds == rounds_max) {
    finding_.reset();
    end_check(now);
    return std::nullopt;
  }
  const std::size_t step = check_->rounds++ % (peers.size() / 2);
  round_ = Round{peers[step], peers[peers.size() - 1 - step]};
  next_round_ = now + timeouts::link_round_interval;
  probe_ends_ = now + timeouts::link_probe_answer;
  return awaited();
}

LinkCheck::Probe LinkCheck::awaited() const {
  const std::size_t done = round_->results.size();
  return {done < 2 ? self_ : round_->first, done == 0 ? round_->first : round_->second};
}

std::optional<LinkCheck::Probe> LinkCheck::on_result(NodeId from, const LinkProbeResult& result,
                                                     Instant now) {
  if (!round_ || from != awaited().from || result.to != awaited().to) return std::nullopt;
  if (!result.quality) {
    if (from == self_) std::erase(check_->peers, result.to);
    round_.reset();
    return begin_round(now);
  }
  round_->results.push_back(*result.quality);
  probe_ends_ = now + timeouts::link_probe_answer;
  if (round_->results.size() < 3) return awaited();
  judge(*std::exchange(round_, {}), now);
  return std::nullopt;
}

void LinkCheck::judge(Round round, Instant now) {
  const auto defect = find_defect(round.own(), round.reference(), sample_.traffic);
  if (!defect) {
    // A bad peer has spoilt the reference, so the round shows nothing.
    const std::optional<LinkQuality>& sound = check_->sound_reference;
    if (sound && find_defect(round.own(), *sound, sample_.traffic)) return;
    finding_.reset();
    if (++check_->good_rounds < good_rounds_to_end) return;
    was_ever_well_ = true;
  } else {
    check_->sound_reference = round.reference();
    if (++check_->bad_rounds < bad_rounds_to_find) return;
    finding_ = Finding{*defect, std::move(round)};
  }
  end_check(now);
}

void LinkCheck::end_check(Instant now) {
  check_.reset();
  next_round_ = now + timeouts::link_check_pause;
  next_routine_check_ = now + timeouts::link_routine_check;
}

std::optional<std::string> LinkCheck::finding() const {
  if (!finding_ || !waits_for_network()) return std::nullopt;
  return fmt::format("its network link {}, and all nodes wait {:.0f}% of the time or more",
                     finding_->defect, 100 * std::min(sample_.waiting, sample_.least_waiting));
}

NodeId LinkCheck::peer_for(NodeId spare) const {
  return finding_->round.first == spare ? finding_->round.second : finding_->round.first;
}

bool LinkCheck::is_cured_by(const LinkQuality& spare) const {
  return find_defect(finding_->round.own(), spare, sample_.traffic) &&
         !find_defect(spare, finding_->round.reference(), sample_.traffic);
}

}  // namespace ferry::protocol::health
