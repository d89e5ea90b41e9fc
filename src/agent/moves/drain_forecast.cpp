#include "agent/moves/drain_forecast.h"

#include "agent/moves/gpu_cargo.h"
#include "agent/moves/rank_profile.h"
#include "agent/rounds.h"

namespace ferry::agent {
namespace {

// Less than this leaves within seconds on any link that a job can use, so the link is not probed.
constexpr std::uint64_t probed_bytes_min = 32 * mebibyte;

// A gigabit, for a link that has not been measured and whose driver does not tell.
constexpr double assumed_bytes_per_second = 125e6;

constexpr std::size_t peers_max = 2;

// Memory changes all the time, and each change of a report has to go to the root.
bool is_far_off(std::uint64_t known_bytes, std::uint64_t bytes) {
  const auto [low, high] = std::minmax(known_bytes, bytes);
  return high - low > high / 16;
}

// So do the children and the open files of a small rank.
bool is_far_off(protocol::drain::RankContents known, protocol::drain::RankContents contents) {
  const auto [low, high] = std::minmax({known.work(), contents.work()});
  return low == Duration() || high - low > std::max(high / 16, timeouts::drain_forecast_noise);
}

}  // namespace

DrainForecast::DrainForecast(MoveContext& move_context)
    : move_context_(move_context),
      next_peer_(move_context.context.loop),
      next_round_(move_context.context.loop) {
  const double nominal = interface_bytes_per_second();
  move_context_.link_bytes_per_second = nominal > 0 ? nominal : assumed_bytes_per_second;
  if (!move_context.context.spec.native) schedule();
}

protocol::drain::Cargo DrainForecast::cargo() const {
  if (move_context_.running_ranks() == 0) return {};
  protocol::drain::Cargo cargo = gpu_cargo(move_context_);
  cargo.bytes += move_context_.local_files.bytes;
  cargo.file_work += move_context_.local_files.file_work;
  for (const auto& [rank, bytes] : memory_bytes_) {
    if (!move_context_.hosts(rank)) continue;
    cargo.bytes += bytes;
    if (contents_.contains(rank)) cargo.add_rank(contents_.at(rank), usable_cpu_count());
  }
  return cargo;
}

protocol::DrainEstimate DrainForecast::estimate() const {
  const protocol::drain::Cargo all = cargo();
  return {all.bytes, all.copy_time(move_context_.link_bytes_per_second),
          static_cast<std::uint64_t>(move_context_.link_bytes_per_second)};
}

void DrainForecast::schedule() {
  next_round_.after(time_to_next_round(timeouts::drain_forecast_interval), [this] { look(); });
}

void DrainForecast::look() {
  schedule();
  std::erase_if(memory_bytes_, [&](const auto& each) { return !move_context_.hosts(each.first); });
  std::erase_if(contents_, [&](const auto& each) { return !move_context_.hosts(each.first); });
  for (const auto& [rank, size] : move_context_.memory.last_sample()) {
    if (is_far_off(memory_bytes_[rank], size.carried_bytes))
      memory_bytes_[rank] = size.carried_bytes;
    if (is_far_off(contents_[rank], size.contents)) contents_[rank] = size.contents;
  }
  const bool is_at_rest = move_context_.cordon == protocol::Cordon::open &&
                          move_context_.leaving.empty() && !move_context_.ended;
  if (!is_at_rest || next_probe_ == never) return;
  if (Clock::now() < next_probe_ || cargo().bytes < probed_bytes_min) return warn_if_late();
  next_probe_ = never;
  probe(choose_peers(), {});
}

// The next nodes in a ring, so that no node gets many probes. Those on other hosts come first.
std::vector<NodeId> DrainForecast::choose_peers() const {
  const Context& context = move_context_.context;
  std::vector<NodeId> peers = context.spec.others_after(context.self);
  const auto is_here = [&](NodeId node) { return context.spec.share_a_host(node, context.self); };
  if (!std::ranges::all_of(peers, is_here)) std::erase_if(peers, is_here);
  peers.resize(std::min(peers.size(), peers_max));
  return peers;
}

void DrainForecast::probe(std::vector<NodeId> peers, std::optional<double> best) {
  probe_.reset();
  if (peers.empty()) {
    if (best) move_context_.link_bytes_per_second = std::max(*best, 1.0);
    is_measured_ |= best.has_value();
    schedule_probe();
    return warn_if_late();
  }
  const NodeId peer = peers.back();
  peers.pop_back();
  probe_.emplace(
      move_context_.context, move_context_.link_broker.paths(), std::make_shared<Throttle>(), peer,
      protocol::drain::probe_bytes_for(cargo().bytes), [=, this](PathProbe::Found found) {
        const auto rate = found ? std::optional(found->bytes_per_second) : std::nullopt;
        next_peer_.after(0s, [=, this] { probe(peers, std::max(best, rate)); });
      });
}

void DrainForecast::schedule_probe() {
  const Duration usual = timeouts::drain_forecast_probe_interval;
  const Duration first = timeouts::drain_forecast_second_probe;
  late_interval_ = is_late() ? std::clamp(2 * late_interval_, first, usual) : Duration();
  next_probe_ = Clock::now() + (is_late() ? late_interval_ : usual);
}

bool DrainForecast::is_late() const {
  return is_measured_ && estimate().time > move_context_.context.spec.auto_drain_config.notice;
}

void DrainForecast::warn_if_late() {
  if (!is_late() || std::exchange(has_warned_, true)) return;
  const Duration notice = move_context_.context.spec.auto_drain_config.notice;
  const auto [bytes, time, rate] = estimate();
  move_context_.tree.record(
      Note{Note::Kind::long_drain,
           fmt::format("it would take {:.1f} s for {} MiB at {:.0f} MB/s, and --notice is {:g} s",
                       to_seconds(time), bytes / mebibyte,
                       move_context_.link_bytes_per_second / 1e6, to_seconds(notice)),
           true});
}

}  // namespace ferry::agent
